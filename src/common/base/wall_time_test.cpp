#include "base/wall_time.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tw {
namespace {

std::string read_at_noon(const std::string& text) {
  return wall_text(parse_wall_time(text, std::chrono::seconds{1'799'409'600}));
}

TEST(WallTime, EachFormIsRead) {
  EXPECT_EQ(read_at_noon("now"), "2027-01-08T12:00:00.000000Z");
  EXPECT_EQ(read_at_noon("10min ago"), "2027-01-08T11:50:00.000000Z");
  EXPECT_EQ(read_at_noon("2026-07-01T14:03:05.25Z"), "2026-07-01T14:03:05.250000Z");
  EXPECT_EQ(read_at_noon("2026-07-01 14:03+02:00"), "2026-07-01T12:03:00.000000Z");
  EXPECT_EQ(read_at_noon("12:30Z"), "2027-01-08T12:30:00.000000Z");
  EXPECT_EQ(read_at_noon("23:50:01-01:00"), "2027-01-08T00:50:01.000000Z");
}

TEST(WallTime, WithoutAZoneItIsLocal) {
  ::setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  ::tzset();
  EXPECT_EQ(read_at_noon("2026-07-01 14:03"), "2026-07-01T12:03:00.000000Z");
  EXPECT_EQ(read_at_noon("09:00:30"), "2027-01-08T08:00:30.000000Z");
  EXPECT_THROW(read_at_noon("2026-10-25 02:30"), Error) << "the clocks showed that twice";
  EXPECT_EQ(read_at_noon("2026-10-25 02:30+01:00"), "2026-10-25T01:30:00.000000Z");
  EXPECT_EQ(read_at_noon("2026-10-25 03:00"), "2026-10-25T02:00:00.000000Z");
  ::unsetenv("TZ");
}

TEST(WallTime, WhatIsNoTimeIsRefused) {
  for (const char* text :
       {"", "12", "25:00", "2027-02-30T10:00Z", "2027-01-08", "12:00 pm", "9999-01-01T00:00Z"})
    EXPECT_THROW(read_at_noon(text), Error) << text;
}

}  // namespace
}  // namespace tw
