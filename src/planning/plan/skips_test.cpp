#include <gtest/gtest.h>

#include "plan/fixtures/sketch.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;

struct Site : Sketch {
  FederateId sensor = add("sensor", ticker);
  FederateId guard = add("guard", ticker);
  FederateId ledger = add("ledger", ticker);

  Site() {
    connect(sensor, guard);
    set_maxwait(guard, 30ms);
  }

  [[nodiscard]] bool skips(FederateId id) const {
    const Plan planned = plan(cluster_of(1));
    const auto [shard, position] = planned.placements[id];
    return planned.shards[shard].federates[position].may_skip(0);
  }
};

TEST(Skips, AreTheDefaultOnThePathToADeadlineOnly) {
  const Site site;
  EXPECT_TRUE(site.skips(site.sensor));
  EXPECT_TRUE(site.skips(site.guard));
  EXPECT_FALSE(site.skips(site.ledger));
}

TEST(Skips, NeverReachACompleteFederate) {
  Site site;
  site.connect(site.sensor, site.ledger);
  site.federates[site.ledger].complete = true;
  EXPECT_FALSE(site.skips(site.sensor));
  EXPECT_TRUE(site.skips(site.guard));
}

TEST(Skips, GiveWayToTheFile) {
  Site site;
  site.federates[site.sensor].timers_told = 1;
  EXPECT_FALSE(site.skips(site.sensor));
}

}  // namespace
}  // namespace tw::plan
