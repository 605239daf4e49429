#include "order/calendar.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tw::order {
namespace {

TEST(Calendar, AgreesWithLookingAtEveryAlarm) {
  std::mt19937 random{1};
  const auto any_time = [&] { return random() % 9 == 0 ? forever : Time{random() % 300}; };
  for (const std::uint32_t size : {1, 8, 9, 64, 65, 600}) {
    std::vector<Time> alarms(size, forever);
    Calendar calendar{size};
    for (int change = 0; change < 20'000; ++change) {
      const auto federate = static_cast<std::uint32_t>(random() % size);
      calendar.set(federate, alarms[federate] = any_time());
      if (random() % 3 == 0) {
        ASSERT_EQ(calendar.next(), std::ranges::min(alarms));
      }
      if (random() % 30 != 0) continue;
      const Time until = any_time();
      std::vector<std::uint32_t> expected;
      for (std::uint32_t each = 0; each < size; ++each) {
        if (alarms[each] > until || alarms[each] == forever) continue;
        expected.push_back(each);
        alarms[each] = forever;
      }
      std::vector<std::uint32_t> rung;
      calendar.ring_until(until, [&](std::uint32_t each) { rung.push_back(each); });
      ASSERT_EQ(rung, expected);
      ASSERT_EQ(calendar.alarm(federate), alarms[federate]);
    }
  }
}

TEST(Calendar, OfNoFederatesHasNoAlarm) {
  Calendar calendar{0};
  calendar.ring_until(forever, [](std::uint32_t) { FAIL(); });
  EXPECT_EQ(calendar.next(), forever);
}

}  // namespace
}  // namespace tw::order
