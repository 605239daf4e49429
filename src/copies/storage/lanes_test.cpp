// What the sync lane leaves to the tidy lane, and what a power loss does while both are at work.

#include <gtest/gtest.h>

#include <latch>

#include "storage/sim/log_rig.hpp"

namespace tw::storage {
namespace {

void run_lane(LogRig& rig, JobLane lane) {
  while (rig.runner.step(lane)) {
  }
}

/// Returns how many syncs that took.
std::uint64_t commit_in_sync_lane(LogRig& rig) {
  const std::uint64_t before = rig.disk.syncs();
  rig.log->append(sample_entry(rig.log->last() + 1));
  run_lane(rig, JobLane::sync);
  rig.log->poll();
  return rig.disk.syncs() - before;
}

TEST(Lanes, ACommitTakesOneSyncWhileTheLogIsTrimmedAndBeginsSegments) {
  LogRig rig;
  rig.commit_through(100);
  for (Index index = 101; index <= 1000; ++index) {
    rig.log->trim_before(index - 50);
    ASSERT_EQ(commit_in_sync_lane(rig), 1U) << index;
    ASSERT_EQ(rig.log->synced(), index);
    if (index % 30 == 0) rig.settle();  // The tidy lane is late by more than a segment.
  }
  EXPECT_GT(rig.log->first(), 850U);
}

/// Entries 1 to 100 are synced, and the next three are written, each with its sync under way.
class OverlappingSyncs : public testing::Test, public LogRig {
 protected:
  explicit OverlappingSyncs(bool syncs_mark = false) : LogRig(LogOptions{.syncs_mark = syncs_mark}) {
    commit_through(100);
    runner.hold_waits();
    while (log->last() < 103) commit_in_sync_lane(*this);
  }

  Index synced_after_ending(std::size_t wait) {
    runner.end_wait(wait);
    log->poll();
    return log->synced();
  }
};

TEST_F(OverlappingSyncs, CountInTheOrderOfTheirWrites) {
  ASSERT_EQ(runner.waits(), 3U);
  EXPECT_EQ(synced_after_ending(1), 100U);
  EXPECT_EQ(synced_after_ending(0), 102U);
  EXPECT_EQ(synced_after_ending(0), 103U);
}

TEST_F(OverlappingSyncs, NoneCountsAfterAnEarlierOneThatFails) {
  EXPECT_EQ(synced_after_ending(1), 100U);
  disk.fail_syncs(true);
  EXPECT_EQ(synced_after_ending(0), 100U);
  disk.fail_syncs(false);
  EXPECT_EQ(synced_after_ending(0), 100U);
  EXPECT_TRUE(log->failure());
}

TEST_F(OverlappingSyncs, AreFewWhenTheDiskStandsStill) {
  while (log->last() < 200) commit_in_sync_lane(*this);
  EXPECT_LE(runner.waits(), 8U);
  settle();
  EXPECT_EQ(log->synced(), 200U);
}

struct OverlappingSyncsWithMarks : OverlappingSyncs {
  OverlappingSyncsWithMarks() : OverlappingSyncs(true) {}
};

TEST_F(OverlappingSyncsWithMarks, CountOnlyOnceAMarkThatCoversThemIsSynced) {
  for (int write = 0; write < 3; ++write) EXPECT_EQ(synced_after_ending(0), 100U);
  ASSERT_EQ(runner.waits(), 1U);
  EXPECT_EQ(synced_after_ending(0), 101U);
  EXPECT_EQ(synced_after_ending(0), 103U);
}

TEST_F(OverlappingSyncsWithMarks, NoneCountsIfThatFails) {
  for (int write = 0; write < 3; ++write) runner.end_wait(0);
  disk.fail_syncs(true);
  EXPECT_EQ(synced_after_ending(0), 100U);
  EXPECT_TRUE(log->failure());
}

TEST(Lanes, ThreadsRunLaterJobsDuringAWaitAndFinishEverythingAtTheEnd) {
  constexpr int waits = 5;
  std::latch all_wait{waits};
  int ended = 0;
  auto runner = make_thread_runner();
  for (int each = 0; each < waits; ++each) {
    runner->post(JobLane::sync, [&, &lanes = *runner] {
      lanes.overlap([&] { all_wait.arrive_and_wait(); }, [&] { ++ended; });
    });
  }
  all_wait.wait();
  runner.reset();
  EXPECT_EQ(ended, waits);
}

TEST(Lanes, ASteadyLogFreesNoSpaceEvenAtItsFirstTrim) {
  LogOptions options = small_log_options();
  options.max_segment_bytes = 64 * options.min_segment_bytes;
  LogRig rig{options};
  rig.commit_through(3000);
  const std::uint64_t untrimmed = rig.disk.used_bytes();
  while (rig.log->last() < 12'000) {
    const std::uint64_t before = rig.disk.used_bytes();
    rig.log->trim_before(rig.log->last() - 2500);
    rig.settle();
    ASSERT_GE(rig.disk.used_bytes(), before) << rig.log->last();
    rig.commit_through(rig.log->last() + 500);
  }
  EXPECT_LE(rig.disk.used_bytes(), untrimmed * 3 / 2);
}

TEST(Lanes, ASegmentDoesNotGrowWithoutLimitWhileTheTidyLaneIsStuck) {
  LogRig rig;
  while (rig.log->last() < 1000) commit_in_sync_lane(rig);
  for (const std::string& name : rig.disk.list())
    EXPECT_LE(rig.disk.open(name, Access::read, Caching::cached)->size(), 2 * rig.options.max_segment_bytes);
}

TEST(Lanes, NoCommitWaitsForNewPlacesButTheLogIsNotSettledWithoutThem) {
  LogRig rig;
  rig.commit_through(100);
  Ballot ballot = rig.log->ballot();
  ballot.places[2] = {.start = 5, .stage = tw::Place::Stage::closing};
  rig.log->save_ballot(ballot);
  EXPECT_EQ(commit_in_sync_lane(rig), 1U);
  EXPECT_EQ(rig.log->synced(), 101U);
  EXPECT_FALSE(rig.log->settled());
  rig.settle();
  EXPECT_TRUE(rig.log->settled());
  rig.lose_power(1);
  EXPECT_EQ(rig.log->ballot().places, ballot.places);
}

TEST(Lanes, ALateTrimDoesNotUndoALaterBallotOrCut) {
  LogRig rig;
  rig.commit_through(100);
  rig.log->trim_before(50);
  run_lane(rig, JobLane::sync);
  rig.log->save_ballot({.term = 7});
  rig.log->truncate_after(90);
  run_lane(rig, JobLane::sync);
  run_lane(rig, JobLane::tidy);
  rig.lose_power(1);
  EXPECT_EQ(rig.log->ballot().term, 7U);
  EXPECT_EQ(rig.log->last(), 90U);
  EXPECT_GT(rig.log->first(), 1U);
}

TEST(Lanes, ATrimThatFindsTheDiskFullKeepsItsFilesUntilItIsSaved) {
  LogRig rig;
  rig.commit_through(100);
  rig.log->trim_before(50);
  run_lane(rig, JobLane::sync);
  rig.disk.copy_on_write();
  rig.disk.set_capacity(0);
  rig.settle();
  SimDisk meanwhile = rig.disk.clone();
  SimRunner unused;
  EXPECT_EQ(open_log(meanwhile, unused, rig.options)->first(), 1U);

  rig.disk.set_capacity(SimDisk::unlimited);
  rig.settle();
  rig.lose_power(1);
  EXPECT_GT(rig.log->first(), 1U);
}

TEST(Lanes, CommitsInTheMiddleOfATrimSurviveAPowerLossAfterEveryDiskOperation) {
  for (std::uint64_t trial = 0; trial < 2000 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    LogOptions options = small_log_options();
    options.syncs_mark = trial / 100 % 2 == 1;
    LogRig rig{options};
    rig.commit_through(40);
    rig.disk.stop_after(trial % 100);
    Index trimmed_before = 1;
    while (!rig.disk.stopped()) {
      rig.log->trim_before(trimmed_before = rig.log->last() - 10);
      commit_in_sync_lane(rig);
      rig.disk.during_syncs([&] {
        for (int commits = 0; commits < 3; ++commits) commit_in_sync_lane(rig);
      });
      rig.runner.step(JobLane::tidy);
      rig.disk.during_syncs({});
    }
    const Index synced = rig.log->synced();
    rig.lose_power(trial);
    ASSERT_LE(rig.log->first(), trimmed_before);
    ASSERT_GE(rig.log->last(), synced);
    for (Index index = rig.log->first(); index <= rig.log->last(); ++index)
      ASSERT_TRUE(same(rig.fetch(index).value(), sample_entry(index)));
  }
}

}  // namespace
}  // namespace tw::storage
