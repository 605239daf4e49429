#include <gtest/gtest.h>

#include <future>

#include "tagwarden/client_watchdog.hpp"

namespace tw {
namespace {

using namespace std::chrono_literals;

constexpr CommandSchedule brakes{.period = 10ms, .deadline = 40ms};

TEST(CommandTimer, FiresOnceIfNoCommandEverComes) {
  CommandTimer timer(brakes, 1s);
  EXPECT_FALSE(timer.expire(1050ms));
  EXPECT_TRUE(timer.expire(1051ms));
  EXPECT_FALSE(timer.expire(2s));
}

TEST(CommandTimer, CountsFromTheTagAndNotFromTheArrival) {
  CommandTimer timer(brakes, 1s);
  EXPECT_TRUE(timer.feed(Tag{7s}, 30ms, 1040ms));
  EXPECT_EQ(timer.due(), 1060ms);
}

TEST(CommandTimer, StaleAndRepeatedCommandsDoNotFeedIt) {
  CommandTimer timer(brakes, 0s);
  EXPECT_TRUE(timer.feed(Tag{10ms}, 5ms, 15ms));
  EXPECT_FALSE(timer.feed(Tag{10ms}, 5ms, 30ms));
  EXPECT_FALSE(timer.feed(Tag{5ms}, 5ms, 30ms));
  EXPECT_FALSE(timer.feed(Tag{20ms}, 41ms, 59ms));
  EXPECT_EQ(timer.due(), 60ms);
}

TEST(CommandTimer, AWallClockThatStepsBackBuysNoTime) {
  CommandTimer timer(brakes, 0s);
  EXPECT_FALSE(timer.feed(Tag{1h}, -1s, 10ms));
  EXPECT_EQ(timer.due(), 50ms);
  EXPECT_TRUE(timer.feed(Tag{10ms}, -40ms, 15ms));
  EXPECT_EQ(timer.due(), 65ms);
}

TEST(CommandTimer, AFreshCommandArmsItAgain) {
  CommandTimer timer(brakes, 0s);
  EXPECT_TRUE(timer.expire(1s));
  EXPECT_TRUE(timer.feed(Tag{2s}, 0ms, 2s));
  EXPECT_FALSE(timer.expire(2050ms));
  EXPECT_TRUE(timer.expire(2051ms));
}

TEST(Watchdog, FiresForEachLapseOfTheRightDevice) {
  std::array<std::promise<std::size_t>, 2> lapses;
  std::size_t fired = 0;
  detail::Lookout watchdog({{.period = 1h, .deadline = 1h}, {.period = 1ms, .deadline = 1ms}},
                           [&](std::size_t device) { lapses.at(fired++).set_value(device); });
  EXPECT_EQ(lapses[0].get_future().get(), 1);
  EXPECT_FALSE(watchdog.feed(Tag{1s}, 2ms, 1));
  EXPECT_TRUE(watchdog.feed(Tag{2s}, 0ms, 1));
  EXPECT_EQ(lapses[1].get_future().get(), 1);
}

}  // namespace
}  // namespace tw
