#include "history/known_ids.hpp"

#include <gtest/gtest.h>

namespace tw::history {
namespace {

class KnownIdsTest : public testing::Test {
 protected:
  /// Returns how many were new.
  int offer(std::uint64_t first, std::uint64_t last, std::uint32_t pinned = 0, std::uint32_t port = 0) {
    int added = 0;
    for (std::uint64_t number = first; number <= last; ++number) {
      const SavedId message{port, pinned, {number, 0}, sender_};
      if (known_.is_repeat(message)) continue;
      known_.add(message);
      ++added;
    }
    return added;
  }

  KnownIds known_;
  std::uint64_t sender_ = 0;
};

TEST_F(KnownIdsTest, EachPortKnowsItsOwnLatest) {
  offer(1, 300);
  EXPECT_EQ(offer(1, 1000, 0, 1), 1000);
  EXPECT_EQ(offer(45, 300), 0);
}

TEST_F(KnownIdsTest, ADeviceMayCountFromOneAgain) {
  offer(1, 257);
  EXPECT_EQ(offer(1, 257), 257);
}

TEST_F(KnownIdsTest, PinnedOnesOutlastLaterOnesUntilTheyAreLetGo) {
  offer(1, 10);
  offer(11, 2000, 10);
  EXPECT_EQ(known_.count_on(0), 266);
  EXPECT_EQ(offer(1, 10, 10), 0);
  EXPECT_EQ(offer(1, 10), 10);
  EXPECT_EQ(known_.count_on(0), 256);
  EXPECT_EQ(offer(1, 10), 0);
}

TEST_F(KnownIdsTest, APinnedOneThatIsSavedAnewBecomesTheLatest) {
  offer(1, 1000, 10);
  known_.add({0, 10, {1, 0}});
  offer(1001, 1255);
  EXPECT_EQ(offer(1, 1), 0);
}

TEST_F(KnownIdsTest, ASendersOwnOutlastThoseOfAnotherAndACheckpoint) {
  sender_ = 2;
  offer(1, 256);
  sender_ = 1;
  offer(1001, 1300);
  for (const SavedId& message : std::exchange(known_, {}).all()) known_.add(message);
  sender_ = 2;
  EXPECT_EQ(offer(1, 256), 0);
  EXPECT_EQ(offer(1045, 1300), 0);
  sender_ = 3;
  EXPECT_EQ(offer(256, 256), 1);
}

TEST_F(KnownIdsTest, TheFirstSenderTakesOverThoseOfAnEarlierFormat) {
  offer(1, 10);
  sender_ = 1;
  EXPECT_EQ(known_.count_on(0, 1), 10);
  offer(11, 2000, 10);
  EXPECT_EQ(offer(1, 10, 10), 0);
}

TEST_F(KnownIdsTest, ACheckpointHasThemAllUpToThePortsLimit) {
  offer(1, 70'000, 70'000);
  for (const SavedId& message : std::exchange(known_, {}).all()) known_.add(message);
  EXPECT_EQ(known_.count_on(0), KnownIds::most_kept);
  EXPECT_EQ(offer(70'001 - KnownIds::most_kept, 70'000, 70'000), 0);
}

}  // namespace
}  // namespace tw::history
