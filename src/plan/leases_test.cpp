#include <gtest/gtest.h>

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

TEST(Leases, AreNotForAShardThatSkipsTicks) {
  Chain chain;
  chain.federates[chain.source].timers[0].skips = true;
  EXPECT_FALSE(chain.leases(chain.source));
  EXPECT_TRUE(chain.leases(chain.guard));
}

}  // namespace
}  // namespace tw::plan
