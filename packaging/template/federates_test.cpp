#include "federates.hpp"

#include <gtest/gtest.h>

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
