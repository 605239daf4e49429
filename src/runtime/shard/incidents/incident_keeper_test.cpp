#include "shard/incidents/incident_keeper.hpp"

#include <gmock/gmock.h>

#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"
#include "storage/unopened_log.hpp"

namespace tw::shard {
namespace {

/// An only copy's keeper, with all that is around it.
struct LoneKeeper final : Clock, Network, Observer, IncidentStore {
  Time local() override { return now; }
  Duration monotonic() override { return now; }
  Duration since_boot() override { return now; }
  Duration busy() override { return now; }

  void send(WorkerAddress /*to*/, ByteView /*head*/, const SharedBytes& /*body*/) override {}
  void send(ClientId /*to*/, ByteView /*frame*/) override {}
  [[nodiscard]] std::size_t unsent(ClientId /*to*/) const override { return 0; }

  storage::Log& log() override { return has_failed ? *failed : *pages; }
  void start_afresh() override { ADD_FAILURE() << "nothing is damaged"; }
  [[nodiscard]] bool may_reopen() const override { return true; }
  void reopen() override { has_failed = is_short; }

  std::unique_ptr<storage::Log> new_log(storage::SimDisk& on) {
    storage::create_log(on);
    return storage::open_log(on, runner, incident_log_options(spec.retention, {}));
  }

  void commit_a_timeout() {
    const Index index = entries->last() + 1;
    history::Writer batch;
    batch.note(history::Timeout{});
    entries->append({.index = index, .payload = std::make_shared<const Bytes>(batch.seal({now, 0, index}))});
  }

  void run_for_a_while() {
    for (int turn = 0; turn < 30; ++turn, now += std::chrono::milliseconds{100}) {
      runner.run_all();
      entries->poll();
      keeper.poll(entries->last(), forever);
    }
  }

  Duration now{};
  bool is_short = false;
  bool has_failed = false;
  ShardSpec spec;
  storage::SimDisk disk;
  storage::SimDisk pages_disk;
  storage::SimRunner runner;
  std::unique_ptr<storage::Log> entries = new_log(disk);
  std::unique_ptr<storage::Log> pages = new_log(pages_disk);
  std::unique_ptr<storage::Log> failed = storage::failed_log("Too many open files");
  skew::NodeClock node_clock;
  HostClock clock{*this, node_clock, {}};
  IncidentKeeper keeper{spec, {}, this, *entries, clock, *this, *this};
};

TEST(IncidentKeeper, LosesNoRecordToAShortage) {
  LoneKeeper copy;
  copy.commit_a_timeout();
  copy.run_for_a_while();

  copy.is_short = copy.has_failed = true;
  copy.commit_a_timeout();
  copy.run_for_a_while();
  EXPECT_THAT(copy.keeper.failure(), testing::HasSubstr("Too many open files"));
  EXPECT_LE(copy.keeper.needed_from(), 2U);

  copy.is_short = false;
  copy.commit_a_timeout();
  copy.run_for_a_while();
  EXPECT_EQ(copy.keeper.failure(), "");
  EXPECT_EQ(copy.keeper.needed_from(), 4U);
  std::vector<Index> kept;
  for (Index index = 1; index <= copy.pages->last(); ++index) {
    if (!copy.pages->read(index)) copy.run_for_a_while();
    const auto page = from_bytes<history::IncidentPage>(*copy.pages->read(index).value().payload);
    for (const history::Excerpt& excerpt : page.excerpts) kept.push_back(excerpt.index);
  }
  EXPECT_THAT(kept, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace tw::shard
