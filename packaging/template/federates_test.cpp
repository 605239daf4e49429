#include "federates.hpp"

#include <gtest/gtest.h>

#include <tagwarden/simulation.hpp>
#include <tagwarden/testing.hpp>

TEST(Thermostat, HeatsOnlyBelowItsTarget) {
  tw::testing::Rig<Thermostat> rig;
  rig.send(rig->reading, {18});
  rig.step(0ms);
  EXPECT_EQ(rig.output(rig->heat), true);

  rig.send(rig->reading, {18});
  rig.send(rig->target, {16});
  rig.step(100ms);
  EXPECT_EQ(rig.output(rig->heat), false);
}

TEST(Thermostat, DoesNotHeatWhenTheReadingIsLate) {
  tw::testing::Rig<Thermostat> rig;
  rig.time_out(rig->reading);
  rig.step(0ms);
  EXPECT_EQ(rig.output(rig->heat), false);
}

TEST(Federation, FollowsANewTarget) {
  tw::testing::Simulation run{"federation.toml"};
  run.run_to(1min);
  EXPECT_FALSE(run.outputs<bool>("thermostat.heat").back().value);

  run.send("target", Temperature{30});
  run.run_to(1min + 100ms);
  EXPECT_TRUE(run.outputs<bool>("thermostat.heat").back().value);
  EXPECT_EQ(run.state<Thermostat>("thermostat").target.celsius, 30);
}
