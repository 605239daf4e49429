#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"
#include "plan/summary.hpp"
#include "tagwarden/describe.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::Field;

Cluster with_auto_threads(std::uint32_t nodes) {
  Cluster cluster = Sketch::cluster_of(nodes);
  for (NodeSpec& node : cluster.nodes) node.threads = auto_threads;
  return cluster;
}

/// Tickers of 100 Hz with a deadline, each of which feeds a relay.
struct Pairs : Sketch {
  Pairs(std::uint32_t count, Duration cost) {
    add("sensor", ticker, count);
    add("filter", relay, count);
    add_budget("all", 40ms, {});
    for (FederateId id = 0; id < count; ++id) {
      connect(id, count + id);
      federates[count + id].cost = cost;
      budgets[0].federates.push_back(count + id);
    }
  }
};

TEST(Heirs, ThePlanSaysHowLongTheyWaitAndWhereThereIsNoRoom) {
  using testing::HasSubstr;
  const auto text = [](const Pairs& pairs, std::uint32_t nodes) {
    return summary_text(summarize(pairs, make_plan(pairs, Sketch::cluster_of(nodes)).plan.value()));
  };
  Pairs light{10, 0us};
  EXPECT_THAT(text(light, 3),
              testing::AllOf(HasSubstr("once the leader is 23ms late"), testing::Not(HasSubstr("room"))));
  EXPECT_THAT(text(light, 2), HasSubstr("no heir: that takes three copies"));
  light.budgets[0].within = 15ms;
  EXPECT_THAT(text(light, 3), HasSubstr("no heir: a takeover needs 14ms of slack"));
  light.budgets[0].within = 500ms;
  EXPECT_THAT(text(light, 3), testing::Not(HasSubstr("Heirs")));
  EXPECT_THAT(text({2400, 10us}, 3), HasSubstr("no follower's thread has room"));
}

TEST(Threads, ALightNodeHasOne) {
  const Plan plan = Pairs{1000, 0us}.plan(with_auto_threads(2));
  EXPECT_THAT(plan.cluster.nodes, Each(Field(&NodeSpec::threads, 1)));
  EXPECT_EQ(plan.shards.size(), 2);
}

TEST(Threads, NoneGetsMoreThanItCanDoAndNoPathIsCut) {
  const Pairs pairs{4000, 10us};  // Four cores of reactions.
  for (const std::uint32_t nodes : {1, 3}) {
    const Summary summary = summarize(pairs, pairs.plan(with_auto_threads(nodes)));
    EXPECT_THAT(summary.shards, Each(Field(&Summary::Shard::load, testing::Le(1.7e6))));
    EXPECT_LE(summary.shards.size(), 15);
    EXPECT_THAT(summary.budgets[0].federates_by_commits, ElementsAre(4000));
  }
}

TEST(Threads, AFewHeavyFederatesGetOneEach) {
  Sketch sketch;
  sketch.add("solver", Sketch::ticker, 3);
  for (auto& federate : sketch.federates) {
    federate.timers[0].period = 1ms;
    federate.cost = 700us;
    federate.deadline = 10ms;
  }
  EXPECT_EQ(sketch.plan(with_auto_threads(1)).shards.size(), 3);
}

TEST(Threads, TimersWithPhasesOfTheirOwnNeedMore) {
  Pairs pairs{2500, 0us};
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 1);
  for (FederateId id = 0; id < 2500; ++id) pairs.federates[id].timers[0].offset = id * 1us;
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 2);
}

TEST(Threads, SourcesThatPaceThemselvesCountAtTheirRate) {
  Pairs pairs{2000, 0us};
  abi::TypeInfo& sensor = pairs.types[Sketch::ticker];
  sensor.inputs.clear();
  sensor.actions = {{.name = "again"}};
  sensor.reactions = {{.triggers = {.timers = 1, .actions = 1}, .outputs = 1, .actions = 1}};
  for (FederateId id = 0; id < 2000; ++id) pairs.federates[id].timers[0].period = {};
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 2);
  for (auto& federate : pairs.federates) federate.rate = 1;
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 1);
}

TEST(Threads, PortsNeedMoreIfEachHasAHolderOfItsOwn) {
  Pairs pairs{1500, 0us};
  pairs.types[Sketch::ticker] = {.kind = abi::Kind::ingress, .outputs = {{.name = "out"}}};
  const auto ports = std::span{pairs.federates}.first(1500);
  for (auto& port : ports) port.timers.clear();
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 1);
  for (auto& port : ports) port.seat = {.pool = port.name, .name = port.name};
  EXPECT_EQ(pairs.plan(with_auto_threads(1)).shards.size(), 2);
}

/// Ports in pools of seats, each with its filter.
struct Seats : Pairs {
  explicit Seats(const std::vector<std::uint32_t>& sizes)
      : Pairs{std::reduce(sizes.begin(), sizes.end()), 0us} {
    types[ticker] = {.kind = abi::Kind::ingress, .outputs = {{.name = "out"}}};
    const auto seats = static_cast<FederateId>(federates.size() / 2);
    for (FederateId id = 0; const std::uint32_t size : sizes) {
      std::vector<FederateId>& members = together.emplace_back().federates;
      for (const FederateId end = id + size; id < end; ++id) {
        federates[id].timers.clear();
        federates[id].seat =
            federates[seats + id].seat = {.pool = fmt::format("zone{}", end), .name = federates[id].name};
        members.insert(members.end(), {id, seats + id});
      }
    }
  }
};

TEST(Threads, ALargePoolHasOneToItself) {
  const Plan plan = Seats{{20, 700, 20}}.plan(with_auto_threads(1));
  EXPECT_EQ(plan.shards.size(), 2);
  EXPECT_EQ(shard_of(plan, 20).federates.size(), 2 * 700);
}

TEST(Threads, SoHasOneThatMaySurge) {
  Seats zones{{20, 30, 20}};
  for (FederateId id = 20; id < 50; ++id) zones.federates[id].peak_rate = 300;
  EXPECT_EQ(zones.plan(with_auto_threads(1)).shards.size(), 1);
  for (FederateId id = 20; id < 50; ++id) zones.federates[id].peak_rate = 2'500;
  EXPECT_EQ(shard_of(zones.plan(with_auto_threads(1)), 20).federates.size(), 2 * 30);
  EXPECT_EQ(zones.plan(1).shards.size(), 1) << "the node states one thread";
}

TEST(Packets, ThoseOfClientsAndTheCopiesBytesCount) {
  Seats zones{{100}};
  const Summary::Node empty = summarize(zones, zones.plan(3)).nodes[0];
  EXPECT_NEAR(empty.packets, 100 * 100 * 2.3, 1'000);
  zones.types[Sketch::ticker].outputs[0].schema = zones.types[Sketch::relay].outputs[0].schema =
      schema_of<std::array<std::uint8_t, 700>>();
  const Summary full = summarize(zones, zones.plan(3));
  EXPECT_EQ(full.nodes[1].bytes, 14e6);
  EXPECT_EQ(full.nodes[0].bytes, 7e6 + 2 * 14e6);
  EXPECT_NEAR(full.nodes[0].packets - empty.packets, 25'000, 1);
}

TEST(Threads, AFederateThatNeedsMoreThanOneGetsAWarning) {
  EXPECT_THAT(Pairs(1, 900us).problems(1), testing::IsEmpty());
  Pairs pairs{20, 0us};
  for (FederateId id = 1; id < 20; ++id) {
    pairs.federates[id].timers[0].period = 10us;
    pairs.connect(id, 20);
  }
  EXPECT_THAT(pairs.problems(1),
              ElementsAre(testing::StartsWith("warning: filter[0] needs about 1.3 cores")));
}

TEST(Threads, ALightNodeCanTakeOverEachShardOfAHeavyOneOnAThreadOfItsOwn) {
  Pairs pairs{1000, 10us};
  for (FederateId id = 0; id < 1000; ++id) pairs.federates[1000 + id].pin = 0;
  const Plan plan = pairs.plan(with_auto_threads(3));
  ASSERT_GT(plan.cluster.nodes[0].threads, 1);
  std::set<WorkerAddress> taken;
  for (const ShardSpec& shard : plan.shards) {
    for (const WorkerAddress copy : shard.copies) EXPECT_TRUE(!shard.pinned || taken.insert(copy).second);
  }
}

TEST(Threads, ABusyLeaderSharesNoneWithAFollower) {
  const Plan plan = Pairs{1000, 10us}.plan(with_auto_threads(3));
  std::set<WorkerAddress> leaders;
  for (const ShardSpec& shard : plan.shards) leaders.insert(shard.copies.front());
  for (const ShardSpec& shard : plan.shards) {
    ASSERT_EQ(shard.copies.size(), 3);
    for (const WorkerAddress follower : std::span{shard.copies}.subspan(1)) {
      EXPECT_FALSE(leaders.contains(follower));
      EXPECT_LE(follower.worker, plan.cluster.nodes[follower.node].threads);
    }
  }
}

TEST(Threads, ThoseThatAreStatedStandAndThePlanKnowsWhich) {
  Cluster cluster = with_auto_threads(2);
  cluster.nodes[0].threads = 1;
  const Plan plan = Pairs{2000, 10us}.plan(cluster);
  EXPECT_EQ(plan.cluster.nodes[0].threads, 1);
  EXPECT_GT(plan.cluster.nodes[1].threads, 1);
  EXPECT_THAT(plan.cluster_as_given().nodes,
              ElementsAre(Field(&NodeSpec::threads, 1), Field(&NodeSpec::threads, auto_threads)));
}

}  // namespace
}  // namespace tw::plan
