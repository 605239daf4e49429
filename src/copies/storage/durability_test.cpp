// What a log has called synced is there after a power loss, or is reported.

#include <gtest/gtest.h>

#include "storage/sim/log_rig.hpp"
#include "storage/state_file.hpp"

namespace tw::storage {
namespace {

class Durability : public testing::Test, public LogRig {
 protected:
  void fail_to_sync() {
    disk.fail_syncs(true);
    settle();
    ASSERT_TRUE(log->failure());
    disk.fail_syncs(false);
  }
};

TEST_F(Durability, AWriteWhoseSyncFailedIsWrittenAgainAtTheNextStart) {
  commit_through(3);
  log->append(sample_entry(4));
  fail_to_sync();
  reopen();
  ASSERT_EQ(log->synced(), 4U);
  commit_through(6);
  lose_power(1);
  for (Index index = 1; index <= 6; ++index) EXPECT_TRUE(same(fetch(index).value(), sample_entry(index)));
}

TEST_F(Durability, AnOnlyCopyNeverTakesItsDamagedLastWriteForATornOne) {
  options.only_copy = true;
  reopen();
  commit_through(4);
  log.reset();
  const SimDisk written = disk.clone();
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    disk = written.clone();
    disk.lose_power(seed);
    for (const std::string& name : disk.list()) {
      const Bytes bytes = read_whole(*disk.open(name, Access::read, Caching::cached));
      if (const auto found = std::ranges::search(bytes, *sample_entry(4).payload))
        disk.corrupt(name, static_cast<std::uint64_t>(found.begin() - bytes.begin()));
    }
    EXPECT_THROW(reopen(), Damaged);
    log.reset();
  }
}

TEST_F(Durability, OneDamagedSlotNeverBringsBackAnEarlierBallot) {
  log->save_ballot({.term = 7});
  settle();
  log.reset();
  const SimDisk written = disk.clone();
  const std::uint64_t slot_bytes = disk.open(StateFile::name, Access::read, Caching::cached)->size() / 3;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    disk = written.clone();
    disk.lose_power(seed / 2);
    disk.corrupt(StateFile::name, seed % 2 * slot_bytes);
    reopen();
    EXPECT_EQ(log->ballot().term, 7U);
    log.reset();
  }
}

}  // namespace
}  // namespace tw::storage
