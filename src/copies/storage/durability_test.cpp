// What a log has called synced is there after a power loss, or is reported.

#include <gtest/gtest.h>

#include "storage/segment.hpp"
#include "storage/sim/log_rig.hpp"
#include "storage/state_file.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t state_slot_bytes = 4096;

std::uint64_t count_state_slots(Disk& disk) {
  return disk.open(StateFile::name, Access::read, Caching::cached)->size() / state_slot_bytes;
}

/// Damages the slots of the state file whose bits are set.
SimDisk with_damaged_slots(const SimDisk& disk, std::uint64_t slots) {
  SimDisk damaged = disk.clone();
  for (std::uint64_t slot = 0; slot < count_state_slots(damaged); ++slot) {
    if ((slots >> slot & 1U) != 0) damaged.make_unreadable(StateFile::name, slot * state_slot_bytes);
  }
  return damaged;
}

/// Saves 1, 2, 3 and so on until the power fails, and then damages each set of slots in turn. `saved` tells
/// which of those a log shows.
void expect_no_earlier_state(const std::function<void(Log&, std::uint64_t)>& save,
                             const std::function<std::uint64_t(const Log&)>& saved) {
  for (std::uint64_t trial = 0; trial < 400; ++trial) {
    LogRig rig;
    Ballot spans_sectors;
    spans_sectors.starts[1].assign(20, 1);
    rig.log->save_ballot(spans_sectors);
    rig.settle();
    rig.disk.stop_after(trial % 16);
    std::uint64_t settled = 0;
    while (!rig.disk.stopped()) {
      save(*rig.log, settled + 1);
      while (!rig.log->settled() && (rig.runner.step(JobLane::sync) || rig.runner.step(JobLane::tidy)))
        rig.log->poll();
      if (rig.log->settled()) ++settled;
    }
    rig.log.reset();
    rig.disk.lose_power(trial);
    for (std::uint64_t slots = 0; slots < 1U << count_state_slots(rig.disk); ++slots) {
      SimDisk damaged = with_damaged_slots(rig.disk, slots);
      SimRunner unused;
      try {
        const std::uint64_t found = saved(*open_log(damaged, unused, rig.options));
        ASSERT_TRUE(found == settled || found == settled + 1)
            << found << " after " << settled << " in trial " << trial << " with slots " << slots;
      } catch (const Damaged&) {
        ASSERT_NE(slots, 0U) << "a power loss alone is no damage, in trial " << trial;
      }
    }
  }
}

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

// Removals are not synced.
TEST_F(Durability, ASpareThatTheFirstWriteOutranDoesNoHarmIfItsRemovalIsUndone) {
  runner.hold_waits();
  runner.step(JobLane::sync);  // It orders the spare.
  log->append(sample_entry(1));
  while (runner.step(JobLane::sync)) log->poll();
  const auto has_spare = [&] { return std::ranges::count(disk.list(), SegmentFile{1}.name()) > 0; };
  runner.step(JobLane::tidy);
  ASSERT_TRUE(has_spare());
  while (has_spare()) ASSERT_TRUE(runner.step(JobLane::sync) || runner.step(JobLane::tidy));
  runner.end_wait(0);
  log->poll();
  ASSERT_EQ(log->synced(), 1U);
  log.reset();
  const SimDisk written = disk.clone();
  int undone = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    disk = written.clone();
    disk.lose_power(seed);
    undone += has_spare() ? 1 : 0;
    reopen();
    ASSERT_EQ(log->last(), 1U);
    commit_through(3);
    lose_power(seed);
    ASSERT_EQ(log->last(), 3U);
    for (Index index = 1; index <= 3; ++index) EXPECT_TRUE(same(fetch(index).value(), sample_entry(index)));
    log.reset();
  }
  EXPECT_GT(undone, 0);
}

TEST_F(Durability, AnOnlyCopyNeverTakesItsDamagedLastWriteForATornOne) {
  options.syncs_mark = true;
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

TEST_F(Durability, ASavedBallotSurvivesAnyOneDamagedSlot) {
  for (const Term term : {7, 8, 9}) {
    log->save_ballot({.term = term});
    runner.step(JobLane::sync);
    log->poll();
    ASSERT_TRUE(log->settled());
    const std::uint64_t slots = count_state_slots(disk);
    for (std::uint64_t trial = 0; trial < 21 * slots; ++trial) {
      SimDisk after = disk.clone();
      after.lose_power(trial / slots);
      after.corrupt(StateFile::name, trial % slots * state_slot_bytes);
      SimRunner unused;
      EXPECT_EQ(open_log(after, unused, options)->ballot().term, term);
    }
  }
}

TEST_F(Durability, NoPowerLossAndDamageBringBackAnEarlierVoteOrStart) {
  expect_no_earlier_state(
      [](Log& saving, std::uint64_t number) {
        Ballot ballot = saving.ballot();
        ballot.term = ballot.wrote_as = number;
        saving.save_ballot(ballot);
      },
      [](const Log& found) { return std::min(found.ballot().term, found.ballot().wrote_as); });
}

TEST_F(Durability, NoPowerLossAndDamageBringBackEarlierPlaces) {
  expect_no_earlier_state(
      [](Log& saving, std::uint64_t number) {
        Ballot ballot = saving.ballot();
        ballot.places[2] = {.start = number, .stage = tw::Place::Stage::vacant};
        saving.save_ballot(ballot);
      },
      [](const Log& found) { return found.ballot().places[2].start; });
}

TEST_F(Durability, NoPowerLossAndDamageUndoACut) {
  expect_no_earlier_state([](Log& saving, std::uint64_t number) { saving.restart_after(number, 1); },
                          [](const Log& found) { return found.last(); });
}

TEST_F(Durability, AStateFileOfFormat3NeedsNoMoreRoomOnAFullDisk) {
  commit_through(10);
  log.reset();
  Bytes content = read_whole(*disk.open(StateFile::name, Access::read, Caching::cached));
  content.resize(3 * state_slot_bytes);
  write_atomically(disk, StateFile::name, content);
  disk.set_capacity(0);
  reopen();
  log->save_ballot({.term = 7});
  settle();
  EXPECT_TRUE(log->settled());
  EXPECT_EQ(log->last(), 10U);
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
