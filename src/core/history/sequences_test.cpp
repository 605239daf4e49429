#include "history/sequences.hpp"

#include <gtest/gtest.h>

namespace tw::history {
namespace {

TEST(Sequences, EachTopicOfEachPortHasItsOwnAndACheckpointKeepsThem) {
  Sequences before;
  before.count(0, 1, 7), before.count(0, 3, 100), before.count(1, 1, 50), before.count(0, 1, 8);
  Sequences after;
  for (const Sequence& sequence : before.all()) after.apply(sequence);
  EXPECT_EQ(after.count(0, 1, 9).jumps, 0U);
  EXPECT_EQ(after.count(0, 3, 102).jumps, 1U);
  EXPECT_EQ(after.count(0, 3, 0).jumps, 2U);
  EXPECT_EQ(after.count(0, 3, 1).jumps, 2U);
  ASSERT_EQ(after.with_jumps_on(0).size(), 1U);
  EXPECT_EQ(after.with_jumps_on(0).front().jumped_from, 102U);
  EXPECT_TRUE(after.with_jumps_on(1).empty());
}

TEST(Sequences, ATopicThatFindsNoRoomDoesNotPassForOneWithNoJump) {
  Sequences sequences;
  for (std::uint64_t topic = 1; topic <= Sequences::most_topics; ++topic) sequences.count(0, topic, 1);
  sequences.count(1, 1, 1);
  const Sequence untracked = sequences.count(1, 1, 2);
  EXPECT_EQ(untracked.topic, untracked_topics);
  EXPECT_EQ(untracked.jumps, 2U);
  EXPECT_EQ(sequences.count(0, 1, 2).jumps, 0U);
}

}  // namespace
}  // namespace tw::history
