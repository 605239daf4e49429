#include "storage/file_shelf.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/scratch_directory.hpp"

namespace tw::storage {
namespace {

TEST(FileShelf, GivesBackWhatWasPutWhileItsSpaceIsReused) {
  const ScratchDirectory directory;
  const std::unique_ptr<Shelf> shelf = open_shelf(directory.path());
  std::deque<std::pair<Shelf::Ticket, Bytes>> held;
  for (std::size_t round = 0; round < 3000; ++round) {
    const Bytes bytes(1 + round * 37 % 50'000, static_cast<std::uint8_t>(round));
    held.emplace_back(shelf->put(bytes), bytes);
    for (; round % 500 == 499 && !held.empty(); held.pop_front()) {
      shelf->prefetch(held.back().first);
      ASSERT_EQ(shelf->read(held.front().first), held.front().second);
      shelf->drop(held.front().first);
    }
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

}  // namespace
}  // namespace tw::storage
