#include "node/failure_streak.hpp"

#include <gtest/gtest.h>

namespace tw::node {
namespace {

using namespace std::chrono_literals;

TEST(FailureStreak, QuickFailuresCountThoughMessagesComeBetweenThem) {
  FailureStreak streak;
  EXPECT_FALSE(streak.fail(0s));
  streak.deliver(49s);
  EXPECT_EQ(streak.fail(50s), 102s);
  EXPECT_FALSE(streak.deliver(149s));
}

TEST(FailureStreak, TimeWithoutAMessageIsNoWork) {
  FailureStreak streak;
  streak.fail(0s);
  EXPECT_TRUE(streak.fail(15min));
  EXPECT_FALSE(streak.deliver(15min + 1s));
  EXPECT_TRUE(streak.fail(30min));
}

TEST(FailureStreak, ItEndsOnceTheDriverWorks) {
  FailureStreak streak;
  streak.fail(0s);
  streak.fail(15min);
  EXPECT_TRUE(streak.deliver(17min));
  EXPECT_FALSE(streak.deliver(18min));
  EXPECT_FALSE(streak.fail(19min));
}

TEST(FailureStreak, AQuietDriverMayConnectAgainEachDay) {
  FailureStreak streak;
  for (const Duration now : {0h, 24h, 48h}) EXPECT_FALSE(streak.fail(now));
}

}  // namespace
}  // namespace tw::node
