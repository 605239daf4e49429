#include "client/command_tally.hpp"

#include <gtest/gtest.h>

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using FreshLateMissing = std::array<std::uint64_t, 3>;

FreshLateMissing counted(CommandTally& tally, Time now) {
  const protocol::CommandCounts counts = tally.take(now);
  return {counts.fresh, counts.late, counts.missing};
}

TEST(CommandTally, NothingIsOwedBeforeTheFirstAndASkippedTickIsMissing) {
  CommandTally tally{{10ms, 40ms}};
  EXPECT_EQ(counted(tally, 5s), (FreshLateMissing{0, 0, 0}));
  tally.add(5000ms, 12ms, true);
  tally.add(5010ms, 45ms, false);
  tally.add(5040ms, 20ms, true);
  EXPECT_EQ(counted(tally, 5089ms), (FreshLateMissing{2, 1, 2}));
  EXPECT_EQ(counted(tally, 5100ms), (FreshLateMissing{0, 0, 2}));
}

TEST(CommandTally, OneThatComesAfterItWasGivenUpShowsOnlyInTheWorstAge) {
  CommandTally tally{{10ms, 40ms}};
  tally.add(0ms, 12ms, true);
  EXPECT_EQ(counted(tally, 65ms), (FreshLateMissing{1, 0, 2}));
  for (const Time tag : {10ms, 20ms, 30ms}) tally.add(tag, 75ms - tag, false);
  const protocol::CommandCounts counts = tally.take(75ms);
  EXPECT_EQ(counts.late + counts.missing, 1U);
  EXPECT_EQ(counts.worst_age, 65ms);
}

}  // namespace
}  // namespace tw::client
