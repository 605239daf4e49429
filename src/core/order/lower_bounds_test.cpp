#include "order/lower_bounds.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tw::order {
namespace {

std::size_t looks = 0;

Tag look_at(const Tag& tag) {
  ++looks;
  return tag;
}

using Bounds = LowerBounds<Tag, look_at>;

TEST(LowerBounds, AgreesWithLookingAtEveryItem) {
  std::mt19937 random{1};
  const auto any_tag = [&] {
    return random() % 9 == 0 ? Tag::never()
                             : Tag{Time{random() % 300}, static_cast<std::uint32_t>(random() % 2)};
  };
  for (const std::size_t size : {1, 16, 17, 64, 300}) {
    std::vector<Tag> tags(size);
    Bounds bounds{tags};
    for (int change = 0; change < 5'000; ++change) {
      Tag& changed = change % 2 == 0 ? tags[random() % size] : *std::ranges::min_element(tags, std::less{});
      const Tag before = std::exchange(changed, any_tag());
      if (changed < before) bounds.fell(changed, changed);
      if (random() % 3 == 0) {
        ASSERT_EQ(bounds.earliest(), std::ranges::min(tags, std::less{}));
      }
      if (random() % 3 != 0) continue;
      const Tag last = any_tag();
      std::vector<const Tag*> expected;
      for (const Tag& tag : tags) {
        if (tag <= last && tag != Tag::never()) expected.push_back(&tag);
      }
      std::vector<const Tag*> visited;
      bounds.each_through(last, [&](const Tag& tag) { visited.push_back(&tag); });
      ASSERT_EQ(visited, expected);
    }
  }
}

TEST(LowerBounds, TakingTheEarliestLooksAtLogarithmicallyManyBlocks) {
  std::mt19937 random{1};
  std::vector<Tag> tags(10'000);
  for (Tag& tag : tags) tag.time = Time{random()};
  Bounds bounds{tags};
  bounds.earliest();
  looks = 0;
  for (std::size_t taken = 0; taken < tags.size(); ++taken)
    bounds.each_through(bounds.earliest(), [](Tag& tag) { tag = Tag::never(); });
  EXPECT_EQ(bounds.earliest(), Tag::never());
  EXPECT_LT(looks, tags.size() * std::bit_width(tags.size()) * Bounds::block);
}

}  // namespace
}  // namespace tw::order
