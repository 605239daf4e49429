#include "base/working_set.hpp"

#include <gmock/gmock.h>

namespace tw {
namespace {

struct alignas(cache_line_bytes) ThreeLines {
  std::array<char, 3 * cache_line_bytes> bytes;
};

TEST(WorkingSet, KeepsEachPieceOnceAndOnlyForTheInnermostVisit) {
  const std::array<ThreeLines, 3> objects{};
  WorkingSet outer;
  WorkingSet inner;
  {
    const WorkingSet::Visit visit{outer};
    note_use(objects[0].bytes.data());
    {
      const WorkingSet::Visit nested{inner};
      note_use(&objects[1], &objects[2]);
    }
    note_use(objects.data());
  }
  note_use(&objects[2]);
  ASSERT_EQ(outer.pieces().size(), 1U);
  EXPECT_EQ(std::uint64_t{outer.pieces()[0].lines}, 3U);
  EXPECT_EQ(inner.pieces().size(), 2U);
}

TEST(WorkingSet, IsBoundedAndForgetsWhatIsNoLongerUsed) {
  const std::array<ThreeLines, 2 * WorkingSet::most_pieces> objects{};
  WorkingSet set;
  {
    const WorkingSet::Visit visit{set};
    for (const ThreeLines& object : objects) note_use(&object);
  }
  EXPECT_EQ(set.pieces().size(), WorkingSet::most_pieces);
  for (unsigned count = 0; count < WorkingSet::visits_between_renewals; ++count) {
    const WorkingSet::Visit visit{set};
    note_use(&objects.back());
  }
  EXPECT_EQ(set.pieces().size(), 1U);
}

}  // namespace
}  // namespace tw
