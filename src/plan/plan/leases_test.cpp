#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "plan/fixtures/sketch.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;

/// A source, a relay and a guard that can time out, each on its own node.
struct Chain : Sketch {
  FederateId source = add("source", ticker);
  FederateId middle = add("middle", relay);
  FederateId guard = add("guard", ticker);

  Chain() {
    connect(source, middle);
    connect(middle, guard);
    apart.push_back({{source, middle, guard}});
    set_maxwait(guard, 30ms);
  }

  [[nodiscard]] bool leases(FederateId id, std::uint32_t copies = 3) const {
    Cluster cluster = cluster_of(3);
    cluster.copies = copies;
    const Plan planned = plan(cluster);
    return planned.shards[planned.placements[id].shard].lease > 0s;
  }
};

TEST(Leases, AreForShardsWithDeadlines) {
  Chain chain;
  EXPECT_TRUE(chain.leases(chain.guard));
  chain.set_maxwait(chain.guard, forever);
  EXPECT_FALSE(chain.leases(chain.guard));
}

TEST(Leases, AreNotForAnOnlyCopy) {
  Chain chain;
  chain.set_maxwait(chain.middle, 10ms);
  EXPECT_TRUE(chain.leases(chain.middle));
  EXPECT_FALSE(chain.leases(chain.middle, 1));
}

TEST(Leases, AreNotForAClusterOfOneNode) {
  Chain chain;
  chain.apart.clear();
  chain.set_maxwait(chain.guard, forever);
  chain.set_maxwait(chain.middle, 10ms);
  const Plan planned = chain.plan(Chain::cluster_of(1));
  for (const ShardSpec& shard : planned.shards) EXPECT_EQ(shard.lease, 0s);
}

TEST(Leases, AreNotForAShardThatAClientCanHoldBackWithoutLimit) {
  Chain chain;
  chain.federates[chain.source].ingress.client_tags = true;
  EXPECT_FALSE(chain.leases(chain.guard));
  chain.set_maxwait(chain.middle, 10ms);
  EXPECT_FALSE(chain.leases(chain.middle));
  // With no event, the relay times nothing out, so its silence goes no further than the client's.
  EXPECT_FALSE(chain.leases(chain.guard));
}

TEST(Leases, AreForAShardBehindAFederateThatTimesTheClientOutAtEachTick) {
  Chain chain;
  chain.federates[chain.source].ingress.client_tags = true;
  const FederateId last = chain.add("last", chain.ticker);
  chain.connect(chain.guard, last);
  chain.apart.push_back({{chain.guard, last}});
  chain.set_maxwait(last, 60ms);
  EXPECT_FALSE(chain.leases(chain.guard));
  EXPECT_TRUE(chain.leases(last));
  chain.federates[chain.guard].timers[0].offset = 1h;
  EXPECT_FALSE(chain.leases(last));
}

/// The names of the federates whose steps no lease covers.
std::string edges_of(const Sketch& sketch) {
  std::set<std::string> names;
  const Plan plan = sketch.plan(3);
  for (const ShardSpec& shard : plan.shards) {
    for (const std::uint32_t edge : shard.edges.value()) names.insert(shard.federates[edge].name);
  }
  return fmt::to_string(fmt::join(names, " "));
}

TEST(Edges, AreWhereTheSilenceOfOneMachineIsTimedOut) {
  Chain chain;
  const FederateId last = chain.add("last", chain.ticker);
  chain.connect_apart(chain.guard, last);
  chain.set_maxwait(last, 60ms);
  EXPECT_EQ(edges_of(chain), "");
  chain.federates[chain.source].pin = 0;
  EXPECT_EQ(edges_of(chain), "guard");
  EXPECT_TRUE(chain.leases(chain.guard));
  chain.federates[chain.source].pin = none;
  chain.federates[chain.source].copies = 2;
  EXPECT_EQ(edges_of(chain), "guard");
  // With one input and no tick, it has nothing to time out.
  chain.set_maxwait(chain.middle, 10ms);
  EXPECT_EQ(edges_of(chain), "guard");
  chain.federates[chain.guard].maxwait.most = forever;
  EXPECT_EQ(edges_of(chain), "guard last");
}

TEST(Edges, AreNotWhereTheSenderCanOnlyBeAwayWithItsReader) {
  Sketch sketch;
  const FederateId source = sketch.add("source", sketch.ticker);
  const FederateId guard = sketch.add("guard", sketch.ticker);
  sketch.connect(source, guard);
  sketch.set_maxwait(guard, 30ms);
  sketch.federates[source].pin = sketch.federates[guard].pin = 0;
  EXPECT_EQ(edges_of(sketch), "");
}

TEST(Leases, AreNotForAShardThatSkipsTicks) {
  Chain chain;
  chain.federates[chain.source].timers[0].skips = true;
  EXPECT_FALSE(chain.leases(chain.source));
  EXPECT_TRUE(chain.leases(chain.guard));
}

}  // namespace
}  // namespace tw::plan
