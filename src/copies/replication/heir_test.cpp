#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

class Heirs : public sim::Scenario {
 protected:
  Heirs() : Scenario({.fails_over_quickly = true, .heir_wait = 12ms}) {}

  void SetUp() override {
    group.needed_entries = 1000;
    found();
    group.run(3s);
    ASSERT_EQ(group[0].status().heir, 1);
  }

  /// Silence alone would take over 50 ms.
  void expect_quick_takeover(TakeoverCause cause = TakeoverCause::leader_late) {
    ASSERT_TRUE(group.run_until([&] { return group.leader() == 1; }, 40ms));
    EXPECT_EQ(group[1].term(), 2);
    EXPECT_EQ(group[1].cause(), cause);
    const Index first = log(1).last() + 1;
    EXPECT_TRUE(group.run_until([&] { return group.committed() >= first; }, 6ms));
  }
  Term terms() { return std::max({group[0].term(), group[1].term(), group[2].term()}); }
  void stall_again_and_again(CopyId copy, Duration stall, Duration calm, int times) {
    for (; times > 0; --times) {
      pause(copy, stall);
      group.run(calm);
    }
  }
};

TEST_F(Heirs, TakeOverFromAPausedLeader) {
  group.member(0).paused = true;
  expect_quick_takeover();
}

TEST_F(Heirs, TakeOverFromALeaderThatSendsLate) {
  group.member(0).delay = 15ms;
  expect_quick_takeover();
}

TEST_F(Heirs, TakeOverFromALeaderThatCannotHear) {
  group.cut(1, 0);
  group.cut(2, 0);
  expect_quick_takeover();
}

TEST_F(Heirs, FetchWhatWasCommittedWithoutThem) {
  group.cut(0, 1);
  group.run(5ms);
  ASSERT_GT(group.committed(), log(1).last());
  group.isolate(0);
  expect_quick_takeover();
}

TEST_F(Heirs, GoFirstWhenTheLeaderDiesThoughTheirLogIsShorter) {
  group.cut(0, 1);
  group.run(5ms);
  group.proposals_per_step = 0;
  group.run(2ms);
  kill(0);
  expect_quick_takeover(TakeoverCause::leader_lost);
}

TEST_F(Heirs, TakeOverFromALeaderWhoseStallsAreEachTooShort) {
  pause(0, 14ms);
  group.run(1s);
  ASSERT_EQ(terms(), 1);
  stall_again_and_again(0, 14ms, 6ms, 5);
  EXPECT_EQ(group.leader(), 1);
}

TEST_F(Heirs, NeedTheThirdCopyToAgree) {
  group.cut(0, 1);
  group.run(1s);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, WaitForSilenceWhileTheyAreCold) {
  group[1].set_cold(true);
  group[2].set_cold(true);
  pause(0, 35ms);
  group.run(100ms);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, DoNotBlameTheLeaderWhenAllWereStopped) {
  for (CopyId copy = 0; copy < 3; ++copy) group.member(copy).paused = true;
  group.run(18ms);
  group.member(1).paused = group.member(2).paused = false;
  pause(0, 3ms);
  group.run(100ms);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, WaitForSilenceJustAfterAStallOfTheirOwn) {
  stall_again_and_again(1, 30ms, 100ms, 1);
  stall_again_and_again(0, 30ms, 100ms, 1);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, BearWithALateLeaderWhileAllAreShortOfProcessors) {
  for (CopyId copy = 0; copy < 3; ++copy) group[copy].set_crowded(true);
  group.run(20ms);
  stall_again_and_again(0, 30ms, 10ms, 10);
  stall_again_and_again(0, 300ms, 50ms, 1);
  group.member(1).paused = true;
  stall_again_and_again(2, 300ms, 50ms, 1);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, StillReplaceADeadLeaderAtOnceWhileShortOfProcessors) {
  for (CopyId copy = 0; copy < 3; ++copy) group[copy].set_crowded(true);
  group.run(20ms);
  kill(0);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 40ms));
}

TEST_F(Heirs, ThatAreShortOfProcessorsLeaveASilentLeaderToTheThirdCopy) {
  group[1].set_crowded(true);
  group.run(20ms);
  group.isolate(0);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 2; }, 80ms));
}

TEST_F(Heirs, ReplaceASilentLeaderInTheEndThoughAllAreShortOfProcessors) {
  for (CopyId copy = 0; copy < 3; ++copy) group[copy].set_crowded(true);
  group.run(20ms);
  group.isolate(0);
  EXPECT_TRUE(group.run_until([&] { return group[1].leading() || group[2].leading(); }, 500ms));
}

TEST_F(Heirs, PutOffTheHandbackForAsLongAsTheyAreAsked) {
  group[1].delay_handback({.always = 3s, .unless_restarted = 20s});
  pause(0, 300ms);
  group.run(10s);
  EXPECT_EQ(group.leader(), 1);
  group.restart(0);
  group.run(3s);
  EXPECT_EQ(group.leader(), 1);
  EXPECT_TRUE(becomes_leader(0));
}

TEST_F(Heirs, MoveNothingWhenEveryDiskIsSlow) {
  for (CopyId copy = 0; copy < 3; ++copy) group.member(copy).sync_time = 100ms;
  group.run(1s);
  stall_again_and_again(0, 25ms, 500ms, 4);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, MoveNothingWhenEveryLineIsSlow) {
  group.weather.least_delay = group.weather.most_delay = 15ms;
  group.run(5s);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, WaitLongerWhereMostSecondsHaveAStall) {
  stall_again_and_again(0, 14ms, 900ms, 15);
  ASSERT_EQ(terms(), 1);
  pause(0, 22ms);
  group.run(100ms);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, GiveUpWhereWhoeverLeadsStalls) {
  for (int stalls = 0; stalls < 19; ++stalls) stall_again_and_again(group.leader().value(), 25ms, 3s, 1);
  EXPECT_GT(terms(), 2);
  EXPECT_LE(terms(), 1 + 2 * 4) << "four takeovers, each with its handback";
}

TEST_F(Heirs, AreReplacedWhenTheyLimp) {
  group.member(1).delay = 15ms;
  group.run(1s);
  EXPECT_EQ(group[0].status().heir, 2);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Heirs, GiveTheShardBackSoonAfterOneStall) {
  pause(0, 300ms);
  ASSERT_EQ(group.leader(), 1);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 0; }, 1s));
}

TEST_F(Heirs, KeepTheShardUntilALimpingLeaderHasLongBeenPunctual) {
  group.member(0).delay = 15ms;
  group.run(30s);
  group.member(0).delay = {};
  group.run(19s);
  EXPECT_EQ(terms(), 2);
  EXPECT_TRUE(becomes_leader(0));
}

TEST_F(Heirs, GetTheShardOfALeaderThatRetires) {
  group[1].set_cold(true);
  group.run(50ms);
  ASSERT_EQ(group[0].status().heir, 2);
  group[0].retire();
  ASSERT_TRUE(group.run_until([&] { return group.leader() == 2; }, 15ms));
  EXPECT_EQ(group[2].cause(), TakeoverCause::handed_over);
}

}  // namespace
}  // namespace tw::replication
