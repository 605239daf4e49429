// Every node loses power, and one does not come back.

#include <gmock/gmock.h>

#include <set>

#include "audit/verifier.hpp"
#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::IsEmpty;
using testing::Not;

/// Passes on at each tick the sum of what it has had in time.
struct Fuser : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.sum); });
  }
};

/// lidar -> relay -> guard -> brake -> recorder, each on a node of its own. The relay waits without limit.
class Chain : public sim::Cluster {
 public:
  explicit Chain(const std::string& lidar_settings) : Chain(planned(lidar_settings)) {}
  explicit Chain(Plan plan) : sim::Cluster(std::move(plan), catalog()) {
    outside = {};
    start_all();
    run_until(505ms);
  }

  const ShardSpec& shard_of(std::string_view federate) { return plan().shards[find(federate).shard]; }

  void set_syncs(Duration length, std::string_view federate) {
    for (const WorkerAddress copy : shard_of(federate).copies)
      host(copy.node).fastest_sync = host(copy.node).slowest_sync = length;
  }

  /// An operator vouches for the disks of every shard but `left_waiting`.
  void cut_power_for_good(NodeId absent, ShardId left_waiting = none) {
    for (NodeId node = 0; node < 7; ++node) lose_power(node);
    run_for(300ms);
    for (NodeId node = 0; node < 7; ++node) {
      host(node).fastest_sync = host(node).slowest_sync = 300us;
      if (node == absent) continue;
      for (auto& [shard, volume] : host(node).volumes()) {
        if (shard != left_waiting) volume.origin = replication::Origin::vouched;
      }
      start(node);
    }
  }

  template <class Record>
  std::vector<Record> records_of(std::string_view federate) {
    std::vector<Record> found = records<Record>(find(federate).shard);
    std::erase_if(found, [&](const Record& record) { return record.federate != find(federate).federate; });
    return found;
  }

  NodeId home_of(std::string_view federate) { return shard_of(federate).copies[0].node; }
  static Time last_decision() { return outside.sums.rbegin()->first.time; }

  static Plan planned(const std::string& lidar_settings) {
    return sim::plan_text(file(lidar_settings), catalog(), 7, 3);
  }

 private:
  static abi::Catalog catalog() { return catalog_of<Counter, Adder, Fuser, Recorder>(); }
  static std::string file(const std::string& lidar_settings) {
    return fmt::format(R"(
      federate.lidar = {{ type = "Counter"{} }}
      federate.relay = {{ type = "Adder" }}
      federate.guard = {{ type = "Fuser", maxwait = "20ms" }}
      federate.brake = {{ type = "Fuser", maxwait = "40ms" }}
      federate.recorder = {{ type = "Recorder", deadline = "1s" }}
      connect = [{{ from = "lidar.count", to = "relay.count" }}, {{ from = "relay.sum", to = "guard.count" }},
                 {{ from = "guard.sum", to = "brake.count" }}, {{ from = "brake.sum", to = "recorder.sum" }}]
      apart = [{{ federates = ["lidar", "relay", "guard", "brake", "recorder"] }}]
    )",
                       lidar_settings);
  }
};

TEST(Absence, AGuardDecidesOnTimeWithoutASenderThatOneMachineKeepsAway) {
  for (const char* settings : {", pin = 0", ", copies = 1", ", copies = 2"}) {
    SCOPED_TRACE(settings);
    Chain chain{settings};
    for (const char* federate : {"guard", "brake"}) chain.set_syncs(30ms, federate);
    chain.run_for(200ms);
    const NodeId absent = chain.home_of("lidar");
    chain.cut_power_for_good(absent);
    chain.run_until(3s);
    EXPECT_GE(Chain::last_decision(), 2970ms);
    for (const history::Overrun& overrun : chain.records_of<history::Overrun>("guard"))
      EXPECT_LT(overrun.tag.time, 1500ms);

    chain.start(absent);
    ASSERT_TRUE(chain.stop_at({4s}));
    EXPECT_EQ(outside.sums.size(), 401U);
    EXPECT_EQ(outside.contradictions, 0U);
    EXPECT_EQ(chain.verify(true).violations.count, 0U);
  }
}

/// The guard can time out the pinned lidar, so format 2 put it at the edge.
Plan plan_with_an_edge() {
  Plan plan = Chain::planned(", pin = 0");
  for (ShardSpec& shard : plan.shards) {
    if (shard.federates.front().name == "guard") shard.edges = std::vector{0U};
  }
  return plan;
}

TEST(Absence, ALeaseOfFormatTwoDoesNotBindTheEdge) {
  Chain chain{plan_with_an_edge()};
  for (NodeId node = 0; node < 7; ++node) chain.kill(node);
  append_lease(chain, chain.shard_of("guard"), {.until = 1s, .edge_bound = Time::min()});
  chain.cut_power_for_good(chain.home_of("lidar"));
  chain.run_until(3s);
  EXPECT_GE(Chain::last_decision(), 2970ms);
}

TEST(Absence, ALeaseOfFormatOneBindsTheEdgeToo) {
  Chain chain{plan_with_an_edge()};
  chain.run_until(525ms);
  const NodeId absent = chain.home_of("lidar");
  for (NodeId node = 0; node < 7; ++node) chain.kill(node);
  append_lease(chain, chain.shard_of("guard"), {.until = 1s});
  chain.cut_power_for_good(absent);
  chain.run_until(3s);
  EXPECT_THAT(chain.records_of<history::Timeout>("guard"), IsEmpty());

  chain.start(absent);
  chain.run_until(5s);
  chain.cut_power_for_good(absent);
  chain.run_until(7s);
  EXPECT_GE(Chain::last_decision(), 6970ms);
  EXPECT_EQ(outside.contradictions, 0U);
}

TEST(Absence, AGuardDecidesWithoutAShardThatWaitsUnderTheRestartRule) {
  Chain chain{""};
  const ShardSpec& lidar = chain.shard_of("lidar");
  chain.cut_power_for_good(lidar.copies[0].node, lidar.id);
  chain.run_until(3s);
  EXPECT_GE(Chain::last_decision(), 2970ms);
  EXPECT_EQ(outside.contradictions, 0U);
}

TEST(Absence, AWaitUnderALeaseIsOnRecordWhileItLasts) {
  Chain chain{""};
  lose_power_under_leases(chain, 0ms);
  const ShardSpec& lidar = chain.shard_of("lidar");
  const NodeId absent = lidar.copies[0].node;
  chain.cut_power_for_good(absent, lidar.id);
  chain.run_until(4s);
  ASSERT_LT(Chain::last_decision(), 1s);

  const auto [shard, guard] = chain.find("guard");
  ASSERT_THAT(chain.records<history::Holding>(shard), Not(IsEmpty()));
  const std::vector<history::Hold> holds = chain.records<history::Holding>(shard).back().holds;
  ASSERT_EQ(holds.size(), 1U);
  EXPECT_EQ(holds[0].overrun.federate, guard);
  EXPECT_EQ(holds[0].overrun.cause, history::OverrunCause::recovering);
  EXPECT_GT(holds[0].overrun.held, 2s);
  EXPECT_EQ(holds[0].input, 0U);
  const auto status = std::get<protocol::ShardStatus>(chain.ask(shard, protocol::GetStatus{}).value());
  EXPECT_EQ(status.overruns, 1U);
  const std::size_t& counted = chain.happenings.overruns[chain.shard_of("guard").federates[guard].id];
  // Each leader counts it once.
  std::set<Term> leaders;
  for (const storage::Entry& entry : chain.history(shard)) {
    history::scan_batch(*entry.payload, [&](const history::Holding& holding) {
      if (!holding.holds.empty()) leaders.insert(entry.term);
    });
  }
  EXPECT_EQ(counted, leaders.size());
  audit::Verifier verifier{chain.plan()};
  for (const storage::Entry& entry : chain.history(shard)) verifier.feed(shard, entry);
  const audit::Findings findings = verifier.finish_alone(shard, false);
  EXPECT_EQ(findings.shards[shard].overrunning, 1U);
  EXPECT_EQ(findings.violations.count, 0U);

  chain.start(absent);
  chain.run_until(6s);
  EXPECT_GE(Chain::last_decision(), 5970ms);
  EXPECT_EQ(counted, chain.records_of<history::Overrun>("guard").size() + leaders.size() - 1);
  EXPECT_THAT(chain.records<history::Holding>(shard).back().holds, IsEmpty());
  EXPECT_EQ(chain.verify(false).shards[shard].overrunning, 0U);
  EXPECT_EQ(outside.contradictions, 0U);
}

}  // namespace
}  // namespace tw::recovery
