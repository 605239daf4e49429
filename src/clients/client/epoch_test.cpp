#include "client/epoch.hpp"

#include <gtest/gtest.h>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

/// Of a publisher that was made `age` before its home's clock read `now`.
std::uint64_t epoch_of(Duration age, Time now, std::uint64_t holders = 0) {
  EpochChoice choice{1h};
  choice.asked(1h + age);
  choice.hear({holders, now}, 1h + age + 1ms);
  return choice.value();
}

TEST(Epoch, OneThatWasLongInAskingIsStillTheOlder) {
  const std::uint64_t newer = epoch_of(1ms, 10s);
  EXPECT_LT(epoch_of(5s, 11s, newer), newer);
  EXPECT_GT(epoch_of(1ms, 11s, newer), newer);
}

TEST(Epoch, AClockThatWasAheadLocksNoName) {
  const std::uint64_t ahead = epoch_of(1ms, 1h);
  EXPECT_GT(epoch_of(1ms, -5s, ahead), ahead);
  EXPECT_GT(epoch_of(100ms, 1h - 50ms, ahead), ahead);
}

TEST(Epoch, OnlyTheRoundTripLeavesTheOrderInDoubt) {
  const std::uint64_t newer = epoch_of(1ms, 10s);
  EXPECT_LT(epoch_of(1s + 5ms, 11s, newer), newer);
  EXPECT_GT(epoch_of(1s + 1500us, 11s, newer), newer);
}

TEST(Epoch, AHolderThatWasSlowToAskDoesNotSeemYounger) {
  EpochChoice slow{0s};
  slow.asked(0s);
  slow.hear({0, 10s + 200ms}, 200ms);
  EXPECT_GT(epoch_of(1s - 10ms, 11s, slow.value()), slow.value());
}

TEST(Epoch, ASlowAnswerIsAskedForAgainButNotForEver) {
  EpochChoice choice{0s};
  int answers = 0;
  for (; choice.value() == 0 && answers < 10; ++answers) choice.hear({0, 5s}, 1s);
  EXPECT_EQ(answers, 3);
}

}  // namespace
}  // namespace tw::client
