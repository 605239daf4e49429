#include "client/usual_wait.hpp"

#include <gtest/gtest.h>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

TEST(UsualWait, IsTheGapBetweenBurstsAndIgnoresOneStall) {
  UsualWait usual{25ms};
  Instant now{};
  const auto wait = [&](Duration gap) { usual.add(gap, now += gap); };
  for (int tick = 0; tick < 30; ++tick) {
    wait(9ms);
    for (int frame = 0; frame < 10; ++frame) wait(100us);
  }
  EXPECT_EQ(usual.get(), 9ms);
  wait(300ms);
  EXPECT_EQ(usual.get(), 9ms);
  for (int tick = 0; tick < 20; ++tick) wait(20ms);
  EXPECT_EQ(usual.get(), 20ms);
}

}  // namespace
}  // namespace tw::client
