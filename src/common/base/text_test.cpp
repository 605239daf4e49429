#include "base/text.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tw {
namespace {

using namespace std::chrono_literals;

TEST(Text, ReadsDurationsAsPeopleTypeThem) {
  EXPECT_EQ(parse_duration("40ms"), 40ms);
  EXPECT_EQ(parse_duration(" 40 ms "), 40ms);
  EXPECT_EQ(parse_duration("-1.5s"), -1500ms);
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_duration("forever"), forever);
}

TEST(Text, RefusesWhatItWouldHaveToGuess) {
  for (const char* text : {"", "40", "ms", "1,5s", "1.2.3s", "5m", "99999999999d"}) {
    EXPECT_THROW(parse_duration(text), Error) << text;
  }
  EXPECT_THROW(parse_size("-1MiB"), Error);
}

TEST(Text, DurationsSurviveARoundTrip) {
  for (const Duration duration : {0ns, 1ns, 999ns, 1'001ns, -2'500'000ns, 86'400'000'000'001ns, forever}) {
    EXPECT_EQ(parse_duration(to_text(duration)), duration);
  }
  EXPECT_EQ(to_text(Tag{1500ms, 2}), "1.5s+2");
  EXPECT_EQ(parse_size("1.5 KiB"), 1536U);
}

}  // namespace
}  // namespace tw
