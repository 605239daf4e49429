#include "history/schedule.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tw::history {
namespace {

TEST(Schedule, GivesEachTagTheLastRebindThatCoveredIt) {
  constexpr int tags = 12;
  for (std::uint32_t seed = 1; seed <= 300; ++seed) {
    std::minstd_rand dice{seed};
    const auto any_binding = [&] {
      return Binding::of(1 + dice() % 3, {static_cast<std::uint8_t>(dice() % 2)}, {0});
    };
    Schedule schedule{any_binding()};
    std::vector<Binding> expected(tags + 1, schedule.current);
    int first = 0;
    for (int turn = 0; turn < 20; ++turn) {
      const int from = static_cast<int>(dice() % tags);
      const int until = static_cast<int>(dice() % tags) + 1;
      const Rebind note{0, from == 0 ? at_once : Time{from}, until == tags ? forever : Time{until},
                        any_binding()};
      schedule.apply(note);
      for (int tag = from; tag < (until == tags ? tags + 1 : until); ++tag) expected[tag] = note.binding;
      if (dice() % 3 == 0) schedule.switch_to(any_binding());
      if (dice() % 4 == 0) schedule.drop_before(Time{++first});
      for (int tag = first; tag <= tags; ++tag) ASSERT_EQ(schedule.at(Time{tag}), expected[tag]) << seed;
      ASSERT_EQ(schedule.all().front().from, at_once);
      ASSERT_EQ(std::ranges::adjacent_find(schedule.spans, {}, &Span::binding), schedule.spans.end());
    }
  }
}

TEST(Schedule, IsMendedUntilAReleaseRebindsItForGood) {
  Schedule schedule{{1}};
  schedule.apply({0, at_once, forever, {2}, true});
  schedule.apply({0, Time{5}, Time{9}, {3}});
  EXPECT_TRUE(schedule.is_mended);
  schedule.apply({0, Time{7}, forever, {3}});
  EXPECT_FALSE(schedule.is_mended);
}

TEST(Schedule, HasNoSpansOnceOnlyItsCurrentBindingIsLeft) {
  Schedule schedule{{1}};
  schedule.apply({0, Time{5}, forever, {2}});
  schedule.drop_before(Time{5});
  EXPECT_EQ(schedule.spans.size(), 1U);
  schedule.switch_to({2});
  EXPECT_EQ(schedule, Schedule{{2}});
}

}  // namespace
}  // namespace tw::history
