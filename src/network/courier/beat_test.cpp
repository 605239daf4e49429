#include "courier/beat.hpp"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// How long after the last of these gaps, in ms, the next is overdue.
Duration patience_after(std::initializer_list<int> gaps) {
  Beat beat;
  Duration now = 1s;
  Duration overdue = beat.hear(now);
  for (const int gap : gaps) overdue = beat.hear(now += gap * 1ms);
  return overdue == forever ? forever : overdue - now;
}

TEST(Beat, IsStillWatchedAfterARepairAndAtTheEndOfASurge) {
  EXPECT_EQ(patience_after({10, 10, 10, 10, 10}), 13ms);
  EXPECT_EQ(patience_after({10, 10, 10, 10, 10, 16, 4, 17, 3, 10}), 13ms);
  EXPECT_EQ(patience_after({3, 3, 3, 3, 3, 10}), 13ms);
}

TEST(Beat, WhatIsNewOrSlowOrIrregularHasNone) {
  EXPECT_EQ(patience_after({}), forever);
  EXPECT_EQ(patience_after({500, 500, 500, 500, 500}), forever);
  EXPECT_EQ(patience_after({10, 10, 10, 10, 10, 20, 30, 40, 50, 60, 20, 30, 40, 50, 60}), forever);
}

}  // namespace
}  // namespace tw::net
