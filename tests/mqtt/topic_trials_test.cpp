#include "mqtt/topic_trials.hpp"

#include <gtest/gtest.h>

namespace tw::mqtt {
namespace {

std::optional<std::string> lose_after(TopicTrials& trials, std::initializer_list<const char*> topics) {
  for (const char* topic : topics) trials.note_written(topic);
  return trials.note_loss({});
}

TEST(TopicTrials, AnOutageMakesNoSuspectOfATopicThatTheBrokerHasTaken) {
  TopicTrials trials;
  trials.note_written("a");
  trials.note_written("b");
  trials.note_pong();
  EXPECT_FALSE(lose_after(trials, {"a", "b"}));
  EXPECT_EQ(trials.strikes("a"), 0U);
  EXPECT_EQ(trials.strikes("b"), 0U);
}

TEST(TopicTrials, ATopicThatIsDeniedLaterIsStillFound) {
  TopicTrials trials;
  trials.note_written("a");
  trials.note_pong();
  EXPECT_FALSE(lose_after(trials, {"a"}));
  EXPECT_FALSE(lose_after(trials, {"a"}));
  EXPECT_EQ(lose_after(trials, {"a"}), "a");
}

TEST(TopicTrials, OnlyATopicThatWasTriedAloneIsLeftOut) {
  TopicTrials trials;
  for (int loss = 0; loss < 3; ++loss) EXPECT_FALSE(lose_after(trials, {"a", "b"}));
  EXPECT_EQ(lose_after(trials, {"b"}), "b");
  EXPECT_FALSE(trials.is_left_out("a", {}));
  EXPECT_TRUE(trials.is_left_out("b", {}));
}

}  // namespace
}  // namespace tw::mqtt
