#include "storage/sim/sim_disk.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace tw::storage {
namespace {

using testing::UnorderedElementsAre;

ByteView view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::string text_of(SimDisk& disk, const std::string& name) {
  const auto file = disk.open(name, Access::read, Caching::cached);
  if (!file) return "(none)";
  const Bytes bytes = read_whole(*file);
  return {bytes.begin(), bytes.end()};
}

std::set<std::string> outcomes(const SimDisk& disk, const std::string& name) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SimDisk after = disk.clone();
    after.lose_power(seed);
    seen.insert(text_of(after, name));
  }
  return seen;
}

TEST(SimDisk, APowerLossKeepsAnyChoiceOfUnsyncedSectors) {
  SimDisk disk{2};
  write_atomically(disk, "f", view("aaaaaa"));
  const auto file = disk.open("f", Access::write, Caching::cached);
  file->write(2, view("bbbb"));
  EXPECT_THAT(outcomes(disk, "f"), UnorderedElementsAre("aaaaaa", "aabbaa", "aaaabb", "aabbbb"));
  file->sync();
  EXPECT_THAT(outcomes(disk, "f"), UnorderedElementsAre("aabbbb"));
}

TEST(SimDisk, ASyncedFileCanStillLoseItsName) {
  SimDisk disk;
  const auto file = disk.open("f", Access::create, Caching::cached);
  file->write(0, view("x"));
  file->sync();
  EXPECT_THAT(outcomes(disk, "f"), UnorderedElementsAre("(none)", "x"));
  disk.sync_names();
  disk.rename("f", "g");
  EXPECT_THAT(outcomes(disk, "g"), UnorderedElementsAre("(none)", "x"));
}

TEST(SimDisk, AnAtomicWriteLeavesTheOldContentOrTheNewWhereverItStops) {
  std::set<std::string> seen;
  for (std::uint64_t operations = 0; operations < 8; ++operations) {
    SimDisk disk{2};
    write_atomically(disk, "f", view("old one"));
    disk.stop_after(operations);
    try {
      write_atomically(disk, "f", view("the new one"));
      EXPECT_THAT(outcomes(disk, "f"), UnorderedElementsAre("the new one"));
    } catch (const Error&) {
      seen.merge(outcomes(disk, "f"));
    }
  }
  EXPECT_THAT(seen, UnorderedElementsAre("old one", "the new one"));
}

TEST(SimDisk, AFullDiskTakesWhatFitsAndStillOverwrites) {
  SimDisk disk{2};
  disk.set_capacity(4);
  const auto file = disk.open("f", Access::create, Caching::cached);
  EXPECT_THROW(file->write(0, view("abcdef")), DiskFull);
  file->write(0, view("x"));
  EXPECT_EQ(text_of(disk, "f"), "xbcd");
}

}  // namespace
}  // namespace tw::storage
