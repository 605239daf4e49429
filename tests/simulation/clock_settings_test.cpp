#include "simulation/clock_settings.hpp"

#include <gtest/gtest.h>

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

TEST(ClockSettings, AStepForwardCountsFromItsMoment) {
  ClockSettings clock;
  clock.set(0ms, 1ms);
  clock.set(20ms, 30ms);
  EXPECT_EQ(clock.highest_reading_by(19ms), 20ms);
  EXPECT_EQ(clock.highest_reading_by(21ms), 51ms);
}

TEST(ClockSettings, AfterAStepBackTheHighestReadingStandsUntilTheClockPassesIt) {
  ClockSettings clock;
  clock.set(0ms, 0ms);
  clock.set(100ms, -30ms);
  EXPECT_EQ(clock.highest_reading_by(129ms), 100ms);
  EXPECT_EQ(clock.highest_reading_by(131ms), 101ms);
}

}  // namespace
}  // namespace tw::simulation
