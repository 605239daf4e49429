#include "replication/boot_mark.hpp"

#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class BootMarks : public sim::Scenario {
 protected:
  void crash_and_start(CopyId copy, std::optional<MemoryLog::Image> other_disk = {}) {
    group.crash(copy);
    if (other_disk) log(copy) = MemoryLog{std::move(*other_disk)};
    group.start(copy, Origin::restarted);
  }

  /// Only copies 0 and 1 have the last entries, and copy 0 is dead. Returns copy 1's disk from before those.
  MemoryLog::Image lose_the_leader_after_a_commit_with_copy_1() {
    found();
    MemoryLog::Image earlier = log(1).disk();
    group.isolate(2);
    EXPECT_TRUE(commits());
    group.power_off(0);
    group.heal();
    return earlier;
  }

  [[nodiscard]] StartNumber start_of_copy(CopyId copy) { return log(copy).ballot().roster[copy]; }
};

TEST_F(BootMarks, LetACopyThatCrashesGoOnBesideADeadOne) {
  lose_the_leader_after_a_commit_with_copy_1();
  crash_and_start(1);
  EXPECT_TRUE(commits()) << detail(1);
}

TEST_F(BootMarks, AndBothCopiesHoweverOftenTheyCrash) {
  lose_the_leader_after_a_commit_with_copy_1();
  for (const Duration gap : {0ms, 20ms, 52ms, 55ms, 60ms, 110ms, 300ms}) {
    crash_and_start(1);
    crash_and_start(2);
    group.run(gap);
  }
  EXPECT_TRUE(commits()) << detail(1);
  group.restart(0);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(BootMarks, AndCopiesThatHaveNeverClaimedAStart) {
  group.start_all(Origin::vouched);
  ASSERT_TRUE(commits());
  kill(0);
  crash_and_start(1);
  EXPECT_TRUE(commits()) << detail(1);
}

TEST_F(BootMarks, AreNotUsedWhileBothPeersAnswer) {
  found();
  const StartNumber before = start_of_copy(1);
  crash_and_start(1);
  group.run(1s);
  EXPECT_GT(start_of_copy(1), before);
}

TEST_F(BootMarks, DoNotOutliveThePower) {
  lose_the_leader_after_a_commit_with_copy_1();
  group.restart(1);
  EXPECT_FALSE(commits());
}

TEST_F(BootMarks, RefuseADiskThatLacksAnEntryAndSoDoesAVouch) {
  crash_and_start(1, lose_the_leader_after_a_commit_with_copy_1());
  EXPECT_FALSE(commits());
  EXPECT_THAT(detail(1), HasSubstr("its disk is older than its last run"));
  EXPECT_TRUE(group[1].status().needs_all_copies);
  group[1].vouch();
  EXPECT_FALSE(commits());
}

TEST_F(BootMarks, RefuseADiskThatLacksOnlyAVote) {
  lose_the_leader_after_a_commit_with_copy_1();
  ASSERT_TRUE(commits());
  MemoryLog::Image disk = log(1).disk();
  disk.ballot.voted_for = none;
  crash_and_start(1, disk);
  EXPECT_FALSE(commits());
}

TEST_F(BootMarks, RefuseADuplicateWhichCouldBeTriedOutUnderTheOriginalsName) {
  lose_the_leader_after_a_commit_with_copy_1();
  crash_and_start(1, log(1).disk().duplicate());
  EXPECT_FALSE(commits());
}

TEST_F(BootMarks, AreVoidOnceAnotherDiskHasRunInBetween) {
  const MemoryLog::Image earlier = lose_the_leader_after_a_commit_with_copy_1();
  const MemoryLog::Image current = log(1).disk();
  crash_and_start(1, earlier);
  crash_and_start(1, current);
  EXPECT_FALSE(commits());
}

TEST_F(BootMarks, AreNoMatchForALaterStartElsewhere) {
  found();
  group.crash(1);
  sim::Group::Process first_host;
  group.swap_process(1, first_host);
  group.start(1, Origin::empty);
  ASSERT_TRUE(group.run_until([&] { return role(1) == Role::follower; }));
  group.power_off(0);
  group.power_off(1);
  group.swap_process(1, first_host);
  group.start(1, Origin::restarted);
  EXPECT_FALSE(commits());
  EXPECT_EQ(role(1), Role::recovering);
}

TEST_F(BootMarks, KeepADoubtAboutALostWrite) {
  found();
  group.power_off(1);
  MemoryLog::Image disk = log(1).disk();
  disk.ballot.doubted_from = 7;
  group.restart(1, Origin::restarted, disk);
  ASSERT_TRUE(group.run_until([&] { return role(1) == Role::follower; }));
  kill(0);
  crash_and_start(1);
  ASSERT_TRUE(commits());
  EXPECT_EQ(log(1).ballot().doubted_from, 7);
}

TEST_F(BootMarks, LeaveTheCopyOfAVacantPlaceItsHalfSecond) {
  found();
  kill(2);
  ASSERT_TRUE(group.run_until([&] { return group[0].status().vacancy().has_value(); }));
  crash_and_start(0);
  crash_and_start(1);
  EXPECT_FALSE(commits_within(450ms));
  EXPECT_TRUE(commits());
}

using RunningCopies = BootMarks;

TEST_F(RunningCopies, GoOnOnceEachIsVouchedFor) {
  lose_the_leader_after_a_commit_with_copy_1();
  group.restart(1);
  group.restart(2);
  EXPECT_FALSE(commits());
  group[2].vouch();
  EXPECT_FALSE(commits());
  group[1].vouch();
  EXPECT_TRUE(commits());
  group.restart(0);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(RunningCopies, TakeNoVouchForAnEmptyDisk) {
  lose_the_leader_after_a_commit_with_copy_1();
  group.restart(1, Origin::empty, {});
  group[1].vouch();
  EXPECT_FALSE(commits());
}

class ThirdSite : public sim::Scenario {
 protected:
  ThirdSite() : Scenario({.heir_wait = 16ms, .never_leads = 1}) {}

  void lose_the_leader_once_copy_2_has_missed(Duration time) {
    found();
    group.isolate(2);
    group.run(time);
    kill(0);
    group.heal();
  }
};

TEST_F(ThirdSite, IsNeverTheHeir) {
  found();
  for (const CopyId copy : {1, 2}) group[copy].set_cold(false);
  EXPECT_TRUE(group.run_until([&] { return group[0].status().heir == 2; }));
  kill(2);
  group.run(1s);
  EXPECT_EQ(group[0].status().heir, std::nullopt);
  EXPECT_FALSE(group[0].status().has_current_follower);
  EXPECT_TRUE(commits());
}

TEST_F(ThirdSite, NorWhenNoOtherFollowerIsLeftToName) {
  group.start_all(Origin::created);
  ASSERT_TRUE(commits());
  kill(2);
  group.run(1s);
  EXPECT_FALSE(group[1].is_heir());
}

TEST_F(ThirdSite, GivesItsBetterLogToTheOtherRoom) {
  lose_the_leader_once_copy_2_has_missed(300ms);
  EXPECT_TRUE(commits());
  EXPECT_EQ(group.leader(), 2);
}

TEST_F(ThirdSite, EvenIfThatHasToSkipAhead) {
  group.needed_entries = 200;
  lose_the_leader_once_copy_2_has_missed(1s);
  ASSERT_GT(log(1).first(), log(2).last());
  group.weather.per_byte = 20us;
  EXPECT_TRUE(commits()) << detail(2);
}

}  // namespace
}  // namespace tw::replication
