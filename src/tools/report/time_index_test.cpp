#include "report/time_index.hpp"

#include <gtest/gtest.h>

namespace tw::report {
namespace {

using namespace std::chrono_literals;

TEST(TimeIndex, TakesAPauseOfAnyLength) {
  const Time century = 876'000h;
  TimeIndex index;
  index.add({1s, 3s}, 0);
  index.add({2s, century}, 1);
  index.add({5s, 6s}, 2);
  const auto last_at = [&](Time time) { return index.last_at(time, [](std::size_t) { return true; }); };
  EXPECT_EQ(last_at(1500ms), 0U);
  EXPECT_EQ(last_at(2500ms), 1U);
  EXPECT_EQ(last_at(5500ms), 2U);
  EXPECT_EQ(last_at(century), 1U);
  EXPECT_EQ(last_at(century + 1s), std::nullopt);
}

}  // namespace
}  // namespace tw::report
