#include "model/timing.hpp"

#include <gtest/gtest.h>

namespace tw {
namespace {

using namespace std::chrono_literals;

TEST(Rhythm, FindsTheNextBeatWithItsMicrostep) {
  const Rhythm rhythm{.first = {5ms, 1}, .period = 10ms};
  EXPECT_EQ(rhythm.next_from({}), (Tag{5ms, 1}));
  EXPECT_EQ(rhythm.next_from({15ms, 0}), (Tag{15ms, 1}));
  EXPECT_EQ(rhythm.next_from({15ms, 1}), (Tag{15ms, 1}));
  EXPECT_EQ(rhythm.next_from({15ms, 2}), (Tag{25ms, 1}));
  EXPECT_EQ(rhythm.next_from({24ms, 7}), (Tag{25ms, 1}));
  EXPECT_EQ(rhythm.next_from(Tag::never()), Tag::never());
  EXPECT_EQ(Rhythm{}.next_from({7ms, 3}), (Tag{7ms, 3}));
}

}  // namespace
}  // namespace tw
