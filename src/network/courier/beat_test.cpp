#include "courier/beat.hpp"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// How long after the last of these gaps, in ms, the next is expected.
Duration period_after(std::initializer_list<int> gaps) {
  Beat beat;
  Duration now = 1s;
  Duration period = beat.hear(now);
  for (const int gap : gaps) period = beat.hear(now += gap * 1ms);
  return period;
}

TEST(Beat, IsStillWatchedAfterLossesAndBurstsAndAtTheEndOfASurge) {
  EXPECT_EQ(period_after({10, 10, 10, 10, 10}), 10ms);
  EXPECT_EQ(period_after({10, 10, 10, 10, 10, 20, 10, 20}), 10ms);
  EXPECT_EQ(period_after({10, 0, 10, 0, 10, 0, 0, 0, 10}), 10ms);
  EXPECT_EQ(period_after({3, 3, 3, 3, 3}), 6ms);
}

TEST(Beat, WhatIsNewOrSlowOrIrregularHasNone) {
  EXPECT_EQ(period_after({}), forever);
  EXPECT_EQ(period_after({500, 500, 500, 500, 500}), forever);
  EXPECT_EQ(period_after({10, 10, 10, 10, 10, 20, 30, 40, 50, 60, 20, 30, 40, 50, 60}), forever);
}

}  // namespace
}  // namespace tw::net
