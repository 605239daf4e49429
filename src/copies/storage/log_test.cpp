#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "storage/sim/log_rig.hpp"

namespace tw::storage {
namespace {

class SimulatedLog : public testing::Test, public LogRig {
 protected:
  void expect_samples(Index first, Index last, Term term = 1) {
    for (Index index = first; index <= last; ++index) {
      const auto entry = fetch(index);
      ASSERT_TRUE(entry && same(*entry, sample_entry(index, term))) << index;
    }
  }

  /// Appends until the log is stuck.
  void fill_the_disk() {
    disk.set_capacity(disk.used_bytes());
    while (!log->disk_full()) commit_through(log->last() + 1);
  }
};

TEST_F(SimulatedLog, EverythingQueuedTakesOneSync) {
  settle();
  const std::uint64_t before = disk.syncs();
  for (Index index = 1; index <= 5; ++index) {
    log->append(sample_entry(index));
    log->trim_before(index);
  }
  runner.step(JobLane::sync);
  EXPECT_EQ(disk.syncs(), before + 1);
  EXPECT_EQ(log->synced(), 0) << "answers change only in poll";
  log->poll();
  EXPECT_EQ(log->synced(), 5);
}

TEST_F(SimulatedLog, WakesItsOwnerAndThenGoesQuiet) {
  int wakes = 0;
  options.wake = [&] { ++wakes; };
  reopen();
  commit_through(1);
  EXPECT_EQ(wakes, 1);
  EXPECT_FALSE(runner.has_job() || runner.has_paused_job());
}

TEST_F(SimulatedLog, LetsAnOwnerSleepThroughSyncsThatItDoesNotAwait) {
  int wakes = 0;
  options.wake = [&] { ++wakes; };
  reopen();
  log->set_syncs_awaited(false);
  commit_through(1);
  EXPECT_EQ(log->synced(), 1);
  EXPECT_EQ(wakes, 0);

  log->append(sample_entry(2));
  runner.step(JobLane::sync);
  log->set_syncs_awaited(true);
  EXPECT_EQ(wakes, 1) << "that sync ended after the last poll";

  log->set_syncs_awaited(false);
  log->save_ballot({.term = 2});
  settle();
  EXPECT_GT(wakes, 1);
}

TEST_F(SimulatedLog, SyncsGoOnWhileTheOtherLanesAreStuck) {
  for (Index index = 1; index <= 200; ++index) {
    log->append(sample_entry(index));
    log->read(index / 2);
    log->thin_before(index / 2, sample_thinner);
    log->trim_before(index / 4);
    while (runner.step(JobLane::sync)) {
    }
    log->poll();
    ASSERT_EQ(log->synced(), index);
  }
}

TEST_F(SimulatedLog, ABallotWaitsForTheEntriesBeforeIt) {
  settle();
  log->append(sample_entry(1));
  log->save_ballot({2, 0, 1});
  disk.stop_after(1);  // The entry is written, but not synced.
  runner.run_all();
  lose_power(0);
  EXPECT_EQ(log->ballot().term, 0);
}

TEST_F(SimulatedLog, TruncatedEntriesStayGoneWhenTheSameIndexesAreWrittenAgain) {
  commit_through(5);
  log->truncate_after(2);
  EXPECT_FALSE(log->settled());
  EXPECT_EQ(log->needed_from(), sample_entry(2).needed_from);
  commit_through(3, 2);
  lose_power(1);
  EXPECT_EQ(log->last(), 3);
  expect_samples(1, 2);
  expect_samples(3, 3, 2);
}

TEST_F(SimulatedLog, RestartsAtAnyIndex) {
  commit_through(50);
  log->restart_after(900, 4);
  EXPECT_EQ(log->synced(), 0);
  settle();
  EXPECT_EQ(log->synced(), 900);
  lose_power(1);
  EXPECT_EQ(log->first(), 901);
  EXPECT_EQ(log->last(), 900);
  EXPECT_EQ(log->term_at(900), 4);
  EXPECT_EQ(log->needed_from(), 901);
  EXPECT_EQ(log->stored_bytes(), 0);
}

TEST_F(SimulatedLog, ATrimmedLogReusesItsFilesAndStaysTheSameSize) {
  std::uint64_t most_used = 0;
  for (Index index = 1; index <= 5000; ++index) {
    commit_through(index);
    log->trim_before(index - std::min<Index>(index, 200));
    most_used = std::max(most_used, disk.used_bytes());
    if (index == 1000) disk.set_capacity(most_used + options.max_segment_bytes);
    ASSERT_FALSE(log->disk_full());
  }
  EXPECT_LE(log->first(), 4800);
  EXPECT_GT(log->first(), 4700);
  lose_power(3);
  EXPECT_EQ(log->last(), 5000);
  expect_samples(log->first(), 5000);
}

TEST(RealSizes, AnIdleLogIsSmall) {
  LogRig rig{LogOptions{}};
  rig.commit_through(100);
  EXPECT_LT(rig.disk.used_bytes(), 600'000);
}

TEST_F(SimulatedLog, MoreReadersThanWindowsAllGetToTheEnd) {
  options.read_ahead_windows = 2;
  commit_through(500);
  reopen();
  std::vector<Index> readers{1, 90, 200, 310, 420};
  for (int round = 0; round < 1000; ++round) {
    for (Index& next : readers) {
      for (; const auto entry = log->read(next); ++next) ASSERT_TRUE(same(*entry, sample_entry(next)));
    }
    settle();
  }
  EXPECT_THAT(readers, testing::Each(501));
}

TEST_F(SimulatedLog, AReaderReachesTheCacheThoughItMovesOnDuringEachFetch) {
  const auto small = [&](Index index) { return sample_entry(index, 1, options.cache_bytes / 16); };
  Index next = 1;
  for (int round = 0; round < 200; ++round) {
    log->append(small(log->last() + 1));
    settle();
    if (round < 50) continue;
    for (; const auto entry = log->read(next); ++next) ASSERT_TRUE(same(*entry, small(next)));
  }
  EXPECT_EQ(next, log->last() + 1);
}

TEST_F(SimulatedLog, AReaderGainsOnALogThatGrowsByMoreThanOneFetchAtATime) {
  commit_through(500);
  Index next = 1;
  for (int round = 0; round < 200; ++round) {
    for (int added = 0; added < 10; ++added) log->append(sample_entry(log->last() + 1));
    settle();
    for (; const auto entry = log->read(next); ++next) ASSERT_TRUE(same(*entry, sample_entry(next)));
  }
  EXPECT_GT(next + 30, log->last());  // Each round's entries leave the cache at once.
}

TEST_F(SimulatedLog, AReaderGainsOnALogThatGrowsBySeveralSegmentsAtATime) {
  const auto large = [&](Index index) { return sample_entry(index, 1, options.max_segment_bytes * 5 / 8); };
  Index next = 1;
  for (int round = 0; round < 150; ++round) {
    for (int added = 0; added < 3; ++added) log->append(large(log->last() + 1));
    settle();
    if (round < 50) continue;
    for (; const auto entry = log->read(next); ++next) ASSERT_TRUE(same(*entry, large(next)));
  }
  EXPECT_GT(next + 10, log->last());
}

TEST_F(SimulatedLog, SyncedEntriesLeaveMemoryButUnsyncedOnesDoNot) {
  std::vector<std::weak_ptr<const Bytes>> payloads;
  for (Index index = 1; index <= 100; ++index) {
    Entry entry = sample_entry(index);
    payloads.emplace_back(entry.payload);
    log->append(std::move(entry));
  }
  EXPECT_TRUE(log->read(1));
  settle();
  EXPECT_TRUE(log->read(100));
  EXPECT_LE(std::ranges::count(payloads, false, &std::weak_ptr<const Bytes>::expired),
            options.cache_bytes / 100);
}

TEST_F(SimulatedLog, EntriesStayInMemoryForAReaderThatFollowsButNotWithoutLimit) {
  const auto add = [&](int entries) {
    for (; entries > 0; --entries) log->append(sample_entry(log->last() + 1, 1, options.cache_bytes / 2));
    settle();
  };
  log->keep_cached_from(2);
  add(7);
  EXPECT_TRUE(log->read(2));
  add(10);
  EXPECT_FALSE(log->read(2));
}

TEST_F(SimulatedLog, ThinningKeepsEveryIndexAndTermFreesSpaceAndHappensOnce) {
  for (Index index = 1; index <= 400; ++index) {
    log->append(sample_entry(index, 1 + index / 100, 1000));
    settle();
  }
  const std::uint64_t stored = log->stored_bytes();
  std::vector<Index> seen;
  const auto thinner = [&](const Entry& entry) {
    seen.push_back(entry.index);
    return sample_thinner(entry);
  };
  log->thin_before(390, thinner);
  settle();
  EXPECT_LT(log->stored_bytes(), stored / 4);
  EXPECT_LT(disk.used_bytes(), stored / 2);

  lose_power(0);
  log->thin_before(390, thinner);
  settle();
  ASSERT_GT(seen.size(), 380);
  EXPECT_EQ(seen.back(), seen.size()) << "each entry once, in order";
  EXPECT_LT(seen.back(), 390);
  for (Index index = 1; index <= 400; ++index) {
    const Entry whole = sample_entry(index, 1 + index / 100, 1000);
    EXPECT_EQ(log->term_at(index), whole.term);
    EXPECT_TRUE(same(*fetch(index), index <= seen.back() ? sample_thinned(whole) : whole)) << index;
  }
}

TEST_F(SimulatedLog, ThinningAgainFreesWhatIsNoLongerNeededAndSurvivesAKillAtAnyStep) {
  const auto twice = [](const Entry& whole) {
    Entry entry = sample_thinned(whole);
    entry.payload = std::make_shared<const Bytes>(sample_thinner(entry));
    return entry;
  };
  for (std::uint64_t steps = 0; steps <= 60; ++steps) {
    LogRig rig;
    for (Index index = 1; index <= 40; ++index) rig.log->append(sample_entry(index, 1, 1000)), rig.settle();
    rig.log->thin_before(35, sample_thinner);
    rig.settle();
    const std::uint64_t stored = rig.log->stored_bytes();
    rig.log->thin_again(1, 20, sample_thinner);
    if (steps < 60) rig.disk.stop_after(steps);
    rig.runner.run_all();
    rig.lose_power(steps);
    for (Index index = 1; index < 25; ++index) {
      const Entry whole = sample_entry(index, 1, 1000);
      const Entry found = rig.fetch(index).value();
      ASSERT_TRUE(same(found, sample_thinned(whole)) || (index < 20 && same(found, twice(whole)))) << index;
    }
    EXPECT_LE(rig.log->stored_bytes(), steps < 60 ? stored : stored - 1000);
  }
}

TEST_F(SimulatedLog, ASegmentBegunInABurstDoesNotKeepItsBytes) {
  options = {.min_segment_bytes = 4096, .max_segment_bytes = 1U << 20U};
  reopen();
  for (int burst = 0; burst < 8; ++burst) {
    for (int left = 300 + 50 * burst; left > 0; --left)
      log->append(sample_entry(log->last() + 1, 1, 10'000)), settle();
    for (int rounds = 0; rounds < 3; ++rounds) {
      commit_through(log->last() + 1);
      log->trim_before(log->last());
      settle();
    }
    ASSERT_LT(log->stored_bytes(), 200'000) << burst;
  }
}

TEST_F(SimulatedLog, TrimmingToTheNewestBytesLeavesNoMoreThanThose) {
  options = {.min_segment_bytes = 1U << 20U, .max_segment_bytes = 1U << 20U};
  reopen();
  for (Index index = 1; index <= 250; ++index) log->append(sample_entry(index, 1, 10'000)), settle();
  log->trim_before(log->start_of_newest(1'000'000));
  settle();
  EXPECT_LE(log->stored_bytes(), 1'000'000);
  EXPECT_LT(log->first(), 250);
}

TEST_F(SimulatedLog, WhereAFullDiskCannotOverwriteTheStateIsSavedOnceThereIsRoom) {
  commit_through(100);
  disk.copy_on_write();
  disk.set_capacity(0);
  log->save_ballot({8, 2, 3});
  log->truncate_after(90);
  commit_through(95, 8);
  ASSERT_EQ(log->failure(), std::nullopt);
  EXPECT_TRUE(log->disk_full());
  EXPECT_FALSE(log->settled());

  disk.set_capacity(SimDisk::unlimited);
  settle();
  EXPECT_TRUE(log->settled());
  lose_power(0);
  EXPECT_EQ(log->ballot().term, 8);
  expect_samples(1, 90);
  expect_samples(91, 95, 8);
}

TEST_F(SimulatedLog, AFullDiskLosesNothingAndResumesByItself) {
  commit_through(100);
  fill_the_disk();
  const Index stuck_at = log->synced();
  commit_through(stuck_at + 100);
  EXPECT_EQ(log->synced(), stuck_at);
  expect_samples(1, log->last());

  disk.set_capacity(SimDisk::unlimited);
  settle();
  EXPECT_FALSE(log->disk_full());
  lose_power(0);
  expect_samples(1, stuck_at + 100);
}

TEST_F(SimulatedLog, OnAFullDiskTheBallotIsSavedAndTheLogOpens) {
  fill_the_disk();
  const Index stuck_at = log->synced();
  disk.set_capacity(0);
  log->save_ballot({8, 2, 3});
  settle();
  EXPECT_TRUE(log->settled());
  lose_power(0);
  EXPECT_EQ(log->ballot().term, 8);
  EXPECT_EQ(log->last(), stuck_at);
}

TEST_F(SimulatedLog, TrimmingOrRestartingFreesAFullDisk) {
  commit_through(100);
  fill_the_disk();
  log->trim_before(log->last());
  settle();
  settle();
  EXPECT_EQ(log->synced(), log->last());

  fill_the_disk();
  log->restart_after(5000, 2);
  commit_through(5003, 2);
  settle();
  EXPECT_EQ(log->synced(), 5003);
}

TEST_F(SimulatedLog, AFailedSyncStopsTheLogForGood) {
  commit_through(3);
  disk.fail_syncs(true);
  commit_through(4);
  EXPECT_THAT(log->failure(), testing::Optional(testing::HasSubstr("cannot sync")));
  EXPECT_FALSE(log->damaged());

  disk.fail_syncs(false);
  log->save_ballot({2, 0, 1});
  commit_through(6);
  EXPECT_EQ(log->synced(), 3);
  EXPECT_FALSE(log->settled());
}

TEST_F(SimulatedLog, WhatAKilledProcessLeftUnsyncedIsSyncedAtOpening) {
  commit_through(3);
  log->append(sample_entry(4));
  disk.stop_after(1);
  runner.run_all();
  disk.stop_after(std::nullopt);
  reopen();
  ASSERT_EQ(log->synced(), 4);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimDisk after = disk.clone();
    after.lose_power(seed);
    EXPECT_EQ(open_log(after, runner, options)->last(), 4);
  }
}

TEST_F(SimulatedLog, ThinningSurvivesAKillAtAnyStepFollowedByAPowerLoss) {
  for (std::uint64_t trial = 0; trial < 200; ++trial) {
    LogRig rig;
    rig.commit_through(20);
    rig.log->thin_before(20, sample_thinner);
    rig.disk.stop_after(trial % 10);
    rig.runner.run_all();
    rig.disk.stop_after(std::nullopt);
    rig.reopen();
    rig.runner.step(JobLane::sync);
    rig.runner.step(JobLane::tidy);
    rig.runner.step(JobLane::tidy);
    rig.lose_power(trial);
    ASSERT_EQ(rig.fetch(1).value().needed_from, sample_entry(1).needed_from);
  }
}

TEST_F(SimulatedLog, ATrimDoesNotCoverEntriesThatReplaceTruncatedOnes) {
  commit_through(4);
  log->trim_before(5);
  log->truncate_after(1);
  commit_through(2, 2);
  log->append(sample_entry(3, 2, 5000));  // It begins another segment.
  settle();
  expect_samples(2, 2, 2);
}

TEST_F(SimulatedLog, AClonedDiskComesBackAsAnOldOne) {
  commit_through(10);
  SimDisk old = disk.clone();
  commit_through(100);
  log.reset();
  disk = std::move(old);
  reopen();
  EXPECT_EQ(log->last(), 10);
  expect_samples(1, 10);
}

}  // namespace
}  // namespace tw::storage
