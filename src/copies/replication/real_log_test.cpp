// The other tests use a log in memory. This one checks that the real log keeps the same contract.

#include <gtest/gtest.h>

#include <deque>

#include "replication/local.hpp"
#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

constexpr Index needed_entries = 400;

class RealLogs : public testing::Test {
 protected:
  struct Copy {
    storage::SimDisk disk;
    std::unique_ptr<storage::SimRunner> runner;
    std::unique_ptr<storage::Log> log;
    std::unique_ptr<Consensus> consensus;
    std::deque<std::pair<CopyId, Bytes>> inbox;
  };

  void start(CopyId id, Origin origin) {
    Copy& copy = copies[id];
    copy.consensus.reset();
    copy.log.reset();
    copy.runner = std::make_unique<storage::SimRunner>();
    copy.disk.lose_power(id);
    if (origin != Origin::restarted) {
      copy.disk = storage::SimDisk();
      storage::create_log(copy.disk, id + 1);
    }
    copy.log = storage::open_log(copy.disk, *copy.runner, storage::small_log_options());
    const Send send = [this, id](CopyId to, ByteView head, const SharedBytes& body) {
      Bytes& bytes = copies[to].inbox.emplace_back(id, copy_of(head)).second;
      if (body) append(bytes, *body);
    };
    copy.consensus = make_consensus({id, 3, false, origin, 10ms, 50ms}, *copy.log, send, now);
    copy.consensus->set_ready_to_lead(true);
  }

  void run(Duration time) {
    for (const Duration end = now + time; now < end; now += 1ms) {
      for (Copy& copy : copies) step(copy);
    }
  }

  void step(Copy& copy) const {
    Consensus& consensus = *copy.consensus;
    copy.runner->run_all();
    copy.log->poll();
    for (const auto& [from, bytes] : std::exchange(copy.inbox, {})) consensus.receive(from, bytes, now);
    const Index needed_from = std::max(consensus.committed(), needed_entries + 1) - needed_entries;
    if (consensus.accepts_proposals()) {
      consensus.propose(std::make_shared<const Bytes>(to_bytes(copy.log->last() + 1)), needed_from);
    }
    consensus.poll(now);
    if (needed_from > needed_entries) copy.log->trim_before(needed_from - needed_entries);
  }

  std::array<Copy, 3> copies;
  Duration now{};
};

TEST_F(RealLogs, EachDiskInTurnIsReplacedAndThenAllLosePower) {
  for (CopyId id = 0; id < 3; ++id) start(id, Origin::created);
  run(1500ms);
  for (CopyId id = 0; id < 3; ++id) {
    start(id, Origin::empty);
    run(1s);
    ASSERT_EQ(copies[0].consensus->status().current_copies, 3) << copies[id].consensus->status().detail;
    EXPECT_GT(copies[id].log->first(), 1);
  }
  const Index committed = copies[0].consensus->committed();
  const Term term = copies[0].log->term_at(committed);
  for (CopyId id = 0; id < 3; ++id) start(id, Origin::restarted);
  run(200ms);

  for (Copy& copy : copies) {
    EXPECT_GT(copy.consensus->committed(), committed);
    copy.log->read(committed);
    copy.runner->run_all();
    copy.log->poll();
    const storage::Entry entry = copy.log->read(committed).value();
    EXPECT_EQ(entry.term, term);
    EXPECT_EQ(from_bytes<Index>(*entry.payload), committed);
  }
}

TEST(Stamps, AreReadThoughTheirEntriesAreNeverInMemoryTogether) {
  const storage::LogOptions options = storage::small_log_options();
  storage::SimDisk disk;
  storage::SimRunner runner;
  storage::create_log(disk, 1);
  const auto log = storage::open_log(disk, runner, options);
  const auto large = std::make_shared<const Bytes>(options.read_ahead_bytes * options.read_ahead_windows, 0);
  for (Index index = 1; index <= 20; ++index) log->append({.index = index, .term = 1, .payload = large});
  Local local{{}, *log, {}, {}};
  std::optional<std::vector<EntryStamp>> stamps;
  for (int tries = 0; tries < 20 && !stamps; ++tries) {
    runner.run_all();
    log->poll();
    stamps = local.read_stamps({15, 5, 10});
  }
  EXPECT_EQ(stamps, (std::vector<EntryStamp>{{{1, 15}}, {{1, 5}}, {{1, 10}}}));
}

}  // namespace
}  // namespace tw::replication
