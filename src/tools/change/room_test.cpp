#include "change/room.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"

namespace tw::change {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

/// One shard of 100 MiB has its copies on b, c and d.
std::vector<std::string> lack_of_room(std::array<std::uint64_t, 4> free, std::string_view disks = "1234") {
  Plan plan;
  std::vector<NodeRoom> nodes;
  for (std::size_t node = 0; node < free.size(); ++node) {
    const std::string name(1, "abcd"[node]);
    plan.cluster.nodes.push_back({name});
    nodes.push_back(
        {name, {std::string(1, disks[node]), free[node] * mebibyte}, node == 0 ? 0 : 100 * mebibyte});
  }
  plan.shards = {{.copies = {{1}, {2}, {3}}}};
  return find_lack_of_room(
      room_needed(plan, {{100 * mebibyte}}, nodes, std::vector<std::string>{"a", "b", "c"}), nodes);
}

TEST(RoomForAChange, DependsOnEachNodesPartInIt) {
  EXPECT_THAT(lack_of_room({401, 629, 629, 429}), IsEmpty());
  EXPECT_THAT(
      lack_of_room({400, 629, 628, 428}),
      ElementsAre(HasSubstr("disk of a, which has 400"), HasSubstr("disk of c"), HasSubstr("disk of d")));
}

TEST(RoomForAChange, IsAddedUpForNodesThatShareADisk) {
  EXPECT_THAT(lack_of_room({401, 1000, 1000, 429}, "1223"),
              ElementsAre(HasSubstr("1259 MiB on the disk of b, c")));
}

TEST(RoomForAChange, IsHeldWhollyOrNotAtAllAndGivenUpByStages) {
  const ScratchDirectory folder;
  const auto held = [&] { return measure_room(folder.path()).held_bytes / mebibyte; };
  const RoomNeeded needed{mebibyte, 2 * mebibyte, 4 * mebibyte};
  hold_room(folder.path(), 7, needed, 0);
  EXPECT_EQ(held(), 7U);
  EXPECT_THAT([&] { hold_room(folder.path(), 8, needed, std::uint64_t{1} << 60U); },
              testing::ThrowsMessage<Error>(HasSubstr("Make room")));
  release_room(folder.path(), 7, RoomFor::parts);
  EXPECT_EQ(held(), 5U);
  release_room(folder.path(), 7);
  EXPECT_EQ(held(), 0U);
}

}  // namespace
}  // namespace tw::change
