// After an outage, tardy messages come as fast as a link can bring them.

#include <gmock/gmock.h>

#include "base/overloaded.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::IsEmpty;

struct Scan {
  std::uint64_t number = 0;
  std::string points;
};

struct Lidar : Federate {
  struct Params {
    std::uint32_t bytes = 0;
    std::uint64_t scans = 0;
  };
  struct State {
    std::uint64_t sent = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Output<Scan> scan{this, "scan"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(scan).run([](State& state, const Params& params, Writer<Scan> out) {
      if (state.sent < params.scans) out.set({++state.sent, std::string(params.bytes, 'x')});
    });
  }
};

/// It passes the number of each scan on, and so writes an output from its tardy handler's action.
struct Fusion : Federate {
  struct State {};
  Input<Scan> scan{this, "scan"};
  Input<std::uint64_t> count{this, "count"};
  Action<Scan> late{this, "late"};
  Output<std::uint64_t> fresh{this, "fresh"};
  Output<std::uint64_t> stale{this, "stale"};

  static inline bool throws = false;
  static inline int copies = 1;  // Of each action.

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& /*state*/) {});
    react.on(scan).writes(fresh).run(
        [](const Event<Scan>& got, Writer<std::uint64_t> out) { out.set(got->number); });
    react.on_tardy(scan).writes(late).run([](const Tardy<Scan>& got, Writer<Scan> again) {
      if (throws) throw std::runtime_error("a bug");
      for (int copy = 0; copy < copies; ++copy) again.set(*got);
    });
    react.on(late).writes(stale).run(
        [](const Event<Scan>& got, Writer<std::uint64_t> out) { out.set(got->number); });
  }
};

struct TardyTally : Sink {
  WideInput<std::uint64_t> number{this, "number"};

  static inline std::map<std::uint64_t, std::set<Tag>> seen;

  void declare(Deliveries& deliver) const {
    deliver.on(number, [](const Delivery<std::uint64_t>& got) { seen[*got].insert(got.tag); });
  }
};

struct Screen : Sink {
  Input<Scan> scan{this, "scan"};
  Input<std::uint64_t> count{this, "count"};

  static inline std::size_t shown = 0;

  void declare(Deliveries& deliver) const {
    deliver.on(scan, [](const Delivery<Scan>& /*scan*/) { ++shown; });
    deliver.on(count, [](const Delivery<std::uint64_t>& /*count*/) {});
  }
};

/// The lidar makes all its scans while nothing gets from it to the reader.
class TardyBacklog : public testing::Test {
 protected:
  void start(const std::string& reader, std::size_t scans, std::size_t bytes) {
    TardyTally::seen.clear();
    Screen::shown = 0;
    Fusion::throws = false;
    Fusion::copies = 1;
    cluster_.emplace(fmt::format(R"(
federate.lidar = {{ type = "Lidar", pin = 0, params = {{ scans = {}, bytes = {} }} }}
federate.counter = {{ type = "Counter" }}
together = [{{ federates = ["counter", "reader"] }}]
{}
[[connect]]
from = "lidar.scan"
to = "reader.scan"
[[connect]]
from = "counter.count"
to = "reader.count"
)",
                                 scans, bytes, reader),
                     catalog_of<Lidar, Counter, Fusion, TardyTally, Screen>(), 3, 3);
    shard_ = cluster_->find("counter").shard;
    cluster_->out_of_reach = shard_;
    cluster_->start_all();
  }

  /// Their values come to 40 MB, and a federate's own actions may hold 32 MiB.
  void start_fusion() {
    start(R"(
federate.reader = { type = "Fusion", maxwait = "2s" }
federate.tally = { type = "TardyTally" }
[[connect]]
from = "reader.fresh"
to = "tally.number"
[[connect]]
from = "reader.stale"
to = "tally.number"
)",
          scans, 400'000);
    cluster_->run_until(3500ms);
    cluster_->out_of_reach.reset();
  }

  void expect_each_scan_once(Time end) {
    ASSERT_TRUE(cluster_->stop_at({end}, 20s));
    EXPECT_EQ(cluster_->records<history::Tardy>(shard_).size(), scans);
    EXPECT_EQ(TardyTally::seen.size(), scans);
    for (const auto& [number, tags] : TardyTally::seen) EXPECT_EQ(tags.size(), 1U) << number;
    expect_sound();
  }

  void expect_sound() {
    for (const audit::Violation& violation : cluster_->verify(true).violations.first)
      ADD_FAILURE() << violation.text;
  }

  static constexpr std::size_t scans = 100;
  std::optional<sim::Cluster> cluster_;
  ShardId shard_ = 0;
};

TEST_F(TardyBacklog, ReachesAHandlerWhoseActionsCouldNotHoldItAll) {
  start_fusion();
  expect_each_scan_once(9s);
  EXPECT_THAT(cluster_->records<history::Quarantine>(shard_), IsEmpty());
  for (const history::Passage& passage : cluster_->records<history::Passage>(shard_))
    EXPECT_EQ(passage.sender, 0U) << "a message that waited has lost the evidence for its verdict";
}

// An earlier tag may be one that an on-time message has too, or that a punctual input has said nothing about.
TEST_F(TardyBacklog, IsStampedByTheClockHoweverLongItHasWaited) {
  start_fusion();
  expect_each_scan_once(9s);
  Time clock{};
  for (const storage::Entry& entry : cluster_->history(shard_)) {
    history::scan_batch(*entry.payload,
                        Overloaded{[&](const history::ClockReading& reading) { clock = reading.now; },
                                   [&](const history::Stamp& stamp) { EXPECT_GE(stamp.tag.time, clock); }});
  }
}

TEST_F(TardyBacklog, DoesNotExcuseOneCallThatSchedulesTooMuch) {
  start_fusion();
  Fusion::copies = 90;
  cluster_->run_until(4s);
  const std::vector<history::Quarantine> quarantines = cluster_->records<history::Quarantine>(shard_);
  ASSERT_EQ(quarantines.size(), 1U);
  EXPECT_THAT(quarantines[0].reason,
              testing::AllOf(testing::HasSubstr("tardy handler"), testing::HasSubstr("limit is 32 MiB")));
}

TEST_F(TardyBacklog, OutlastsAQuarantineAndAFailover) {
  start_fusion();
  Fusion::throws = true;
  cluster_->run_until(7s);
  Fusion::throws = false;
  // If work were free, one turn could do the whole backlog and leave no middle for the failover.
  for (NodeId node = 0; node < 3; ++node) cluster_->host(node).work_per_reading = 50us;
  ASSERT_TRUE(cluster_->ask(shard_, protocol::Release{cluster_->find("reader").federate}));
  while (TardyTally::seen.empty() && cluster_->now() < 12s) cluster_->run_for(100us);
  ASSERT_LT(TardyTally::seen.size(), scans);
  const NodeId leader = cluster_->leader_of(shard_).value();
  cluster_->kill(leader);
  cluster_->run_for(1s);
  cluster_->start(leader);
  expect_each_scan_once(14s);
  EXPECT_EQ(cluster_->records<history::Quarantine>(shard_).size(), 1U);
}

TEST_F(TardyBacklog, HoldsUpNoStopAndGoesOnAfterIt) {
  start_fusion();
  ASSERT_TRUE(cluster_->stop_at({3500ms}, 20s));
  expect_sound();
  for (NodeId node = 0; node < 3; ++node) cluster_->kill(node);
  cluster_->run_for(1s);
  cluster_->start_all();
  cluster_->run_for(2s);
  expect_each_scan_once(cluster_->now() + 3s);
  EXPECT_THAT(cluster_->records<history::Quarantine>(shard_), IsEmpty());
}

TEST_F(TardyBacklog, ForManySinksIsSpreadOverManyEntries) {
  constexpr std::size_t screens = 30;
  constexpr std::size_t few = 10;
  start(fmt::format(R"(federate.reader = {{ type = "Screen", maxwait = "40ms", count = {} }})", screens), few,
        100'000);
  cluster_->run_until(1200ms);
  cluster_->out_of_reach.reset();
  ASSERT_TRUE(cluster_->stop_at({3s}));
  EXPECT_EQ(Screen::shown, screens * few);
  for (const storage::Entry& entry : cluster_->history(shard_)) {
    std::size_t bytes = 0;
    history::scan_batch(*entry.payload,
                        [&](const history::Effect& effect) { bytes += effect.payload.size(); });
    EXPECT_LT(bytes, std::size_t{2} << 20U);
  }
  expect_sound();
}

}  // namespace
}  // namespace tw::recovery
