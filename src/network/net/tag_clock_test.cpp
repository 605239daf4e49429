#include "net/tag_clock.hpp"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

TEST(TagClock, AnAnswerThatHasWaitedMakesNoCommandLookYoungerButAClockThatIsSetBackIsFollowed) {
  TagClock clock;
  EXPECT_FALSE(clock.is_set());
  Duration now = 100s;
  for (; now < 103s; now += 100ms) {
    clock.hear(now - 60s - (now % 300ms == 100ms ? 0ms : 5ms), now);
    ASSERT_EQ(clock.at(now), now - 60s);
  }
  for (; now < 105s; now += 100ms) clock.hear(now - 70s, now);
  EXPECT_EQ(clock.at(now), now - 70s);
}

}  // namespace
}  // namespace tw::net
