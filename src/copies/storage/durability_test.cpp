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

  void expect_term_despite_damage(const std::vector<std::uint64_t>& slots, Term term) {
    for (std::uint64_t seed = 0; seed <= 20; ++seed) {
      SimDisk after = disk.clone();
      after.lose_power(seed);
      for (const std::uint64_t slot : slots) after.corrupt(StateFile::name, slot * 4096);
      SimRunner unused;
      EXPECT_EQ(open_log(after, unused, options)->ballot().term, term);
    }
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

TEST_F(Durability, ABallotTakesOneSyncAndThenNoDamagedSlotBringsBackAnEarlierOne) {
  for (const Term term : {7, 8, 9}) {
    const std::uint64_t syncs = disk.syncs();
    log->save_ballot({.term = term});
    runner.step(JobLane::sync);
    log->poll();
    ASSERT_TRUE(log->settled());
    EXPECT_EQ(disk.syncs(), syncs + 1);
    for (const std::uint64_t slot : {0, 1, 2, 3}) expect_term_despite_damage({slot}, term);
  }
}

TEST_F(Durability, AMomentLaterNotEvenTwoDamagedSlotsDo) {
  log->save_ballot({.term = 7});
  settle();
  for (const auto& slots : {std::vector<std::uint64_t>{0, 1}, {0, 3}, {1, 3}})
    expect_term_despite_damage(slots, 7);
}

TEST_F(Durability, APowerLossInASaveLeavesThatBallotOrTheOneBefore) {
  for (std::uint64_t trial = 0; trial < 2000; ++trial) {
    LogRig rig;
    rig.disk.stop_after(trial % 16);
    Term settled = 0;
    while (!rig.disk.stopped()) {
      Ballot ballot{.term = settled + 1};
      ballot.starts[1].assign(20, ballot.term);  // It spans sectors.
      rig.log->save_ballot(ballot);
      rig.runner.step(JobLane::sync);
      rig.log->poll();
      if (rig.log->settled()) ++settled;
    }
    rig.lose_power(trial);
    ASSERT_LE(rig.log->ballot().term - settled, 1U) << trial;
  }
}

}  // namespace
}  // namespace tw::storage
