#include "replication/membership.hpp"

#include "replication/sim/scenario.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

/// Machines 0 to 2 have the planned copies, and 3 and 4 are spare.
class Moving : public sim::Scenario {
 protected:
  Moving() : Scenario({.spares = 2}) {}
  void SetUp() override {
    found();
    ASSERT_TRUE(becomes_healthy());
  }

  const Roster& roster() { return group.rosters().back(); }
  void decide(CopyId from, CopyId to) {
    ASSERT_TRUE(group.run_until([&] { return group.move(from, to); }));
    ASSERT_TRUE(group.run_until([&] { return roster().copy_on(to) != none; }));
  }
  bool fills(CopyId machine) {
    group.tell(machine, roster());
    return group.run_until([&] { return roster().filling == none; }, 1s);
  }
  void move(CopyId from, CopyId to) {
    decide(from, to);
    ASSERT_TRUE(fills(to));
  }
  bool is_fenced(CopyId machine) { return group.member(machine).membership->is_fenced(); }
  /// From now on the copies at these two machines hear only each other.
  void set_apart(CopyId one, CopyId other) {
    group.filter = [=](CopyId from, CopyId to, const Message&) {
      return (from == one || from == other) == (to == one || to == other);
    };
  }
};

TEST_F(Moving, TheNewHolderTakesThePlaceOfADeadOneAndTheShardOutlivesTheNextLoss) {
  kill(2);
  move(2, 3);
  kill(0);
  group.run(500ms);
  const Index before = group.committed();
  group.run(100ms);
  EXPECT_GT(group.committed(), before);
  EXPECT_EQ(group.safe_disks(), 2);
}

TEST_F(Moving, CommitsGoOnWhileAHealthyCopyMoves) {
  const Term term = group[0].term();
  decide(1, 4);
  for (int step = 0; step < 10; ++step) ASSERT_TRUE(commits_within(6ms));
  ASSERT_TRUE(fills(4));
  EXPECT_EQ(group[0].term(), term);
}

TEST_F(Moving, WorkUnderALeaseDoesNotWaitForTheRosterToReachADisk) {
  kill(2);
  decide(2, 3);
  group.awaited = {.held = true, .committed = false};
  group.member(1).disk_stuck = true;
  group.run(10ms);
  ASSERT_FALSE(log(1).settled());
  const Index held = group[0].held();
  group.run(20ms);
  EXPECT_GT(group[0].held(), held + 10);
}

TEST_F(Moving, NoCopyMovesWhileAnotherIsBehindAndTheLeaderDoesNotMoveItsOwn) {
  kill(2);
  group.run(300ms);
  EXPECT_FALSE(group.move(1, 3));
  EXPECT_FALSE(group.move(0, 3));
  EXPECT_TRUE(group.move(2, 3));
}

TEST_F(Moving, AHolderThatReturnsIsFencedEvenIfItsDiskIsVouchedFor) {
  kill(2);
  move(2, 3);
  group.restart(2, Origin::vouched);
  EXPECT_TRUE(group.run_until([&] { return is_fenced(2); }));
  EXPECT_EQ(role(2), Role::halted);
}

TEST_F(Moving, TheFenceOutlivesARestartOfEveryCopy) {
  group.isolate(2);
  move(2, 3);
  group.power_off(0);
  group.power_off(3);
  group.restart(1, Origin::vouched);
  const Index committed = group.committed();
  group.heal();
  group.run(1s);
  EXPECT_EQ(group.committed(), committed);
  EXPECT_TRUE(is_fenced(2));
}

TEST_F(Moving, TheNewHolderDoesNotCountUntilBothOthersHaveTheFenceOnDisk) {
  decide(2, 3);
  group.member(1).disk_stuck = true;
  EXPECT_FALSE(fills(3));
  EXPECT_EQ(role(3), Role::recovering);
  group.member(1).disk_stuck = false;
  EXPECT_TRUE(fills(3));
}

TEST_F(Moving, TwoFormerHoldersThatMeetDoNotFormAShard) {
  group.isolate(2);
  move(2, 3);
  group.isolate(1);
  move(1, 4);
  set_apart(1, 2);
  group.heal();
  group.run(1s);
  EXPECT_FALSE(group[1].leading());
  EXPECT_TRUE(is_fenced(2));
}

TEST_F(Moving, AnOldDiskThatHasForgottenTheFenceLearnsOfItBeforeItJoins) {
  const MemoryLog::Image backup = log(1).disk();
  group.isolate(2);
  move(2, 3);
  group.heal();
  group.cut(0, 2), group.cut(2, 0), group.cut(3, 2), group.cut(3, 1), group.cut(1, 3);
  group.restart(1, Origin::restarted, backup);
  group.run(1s);
  EXPECT_EQ(role(1), Role::recovering);
  EXPECT_EQ(group.member(1).membership->roster(), roster());
  group.heal();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Moving, AFormerHolderThatGetsItsCopyBackIsNotTakenForItsFormerSelf) {
  group.member(2).paused = true;
  move(2, 3);
  decide(3, 2);
  group.cut(0, 2), group.cut(1, 2);
  const Term term = group[0].term();
  group.member(2).paused = false;
  group.run(1s);
  EXPECT_EQ(group[0].term(), term);
  EXPECT_EQ(group[0].status().current_copies, 2);
  group.heal();
  EXPECT_TRUE(group.run_until([&] { return roster().filling == none; }));
  EXPECT_TRUE(is_log_of(log(2).ballot(), roster(), 2));
}

TEST_F(Moving, AFormerHolderThatMissedTwoMovesIsNotHeardThoughTheRosterNamesItAgain) {
  group.isolate(2);
  move(2, 3);
  decide(3, 2);
  group.run(10ms);
  Bytes frame{0};  // The stamp of the planned roster.
  encode(frame, Message{Hello{7, 1}});
  EXPECT_EQ(group.member(0).membership->receive({2, 0}, frame, group[0], group.now()), none);
}

TEST_F(Moving, AFrameFromALaterRosterIsNotHeardBeforeThatRoster) {
  Bytes frame{1};  // The stamp of a version alone.
  encode(frame, std::uint32_t{1});
  encode(frame, Message{Hello{7, 1}});
  EXPECT_EQ(group.member(0).membership->receive({1, 0}, frame, group[0], group.now()), none);
}

TEST_F(Moving, ALogDoesNotPassForThatOfItsNodesNextTenure) {
  group.isolate(2);
  move(2, 3);
  decide(3, 2);
  group.member(2).membership->adopt(roster(), group[2], group.now());
  EXPECT_TRUE(is_fenced(2));
  EXPECT_FALSE(is_log_of(log(2).ballot(), roster(), 2));
}

TEST_F(Moving, WhatARestartedCopyHeardFromAFormerHolderDoesNotLetItJoin) {
  group.member(1).disk_stuck = true;
  group.restart(1, Origin::restarted);
  group.run(100ms);
  ASSERT_THAT(detail(1), testing::Not(testing::HasSubstr("waiting to hear")));
  group.member(1).membership->adopt(roster().after_move(2, {3, 0}, MoveCause::asked), group[1], group.now());
  EXPECT_THAT(detail(1), testing::HasSubstr("waiting to hear"));
}

TEST_F(Moving, AMoveThatALostLeaderHadLoggedWaitsUntilItsDiskIsRefilled) {
  ASSERT_TRUE(group.move(2, 3));
  group.cut(1, 0), group.cut(2, 0);
  group.run(5ms);
  group.restart(0, Origin::empty, {});
  group.run(500ms);
  EXPECT_EQ(roster().version, 0U);
  EXPECT_TRUE(commits());
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return roster().version > 0; }));
  EXPECT_TRUE(fills(3));
}

TEST_F(Moving, ANewHolderThatNeverComesIsReplacedInTurn) {
  kill(2);
  decide(2, 3);
  move(3, 4);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Moving, ARestartedCopyGoesOnWithoutALostOneOnlyOnAnOperatorsWord) {
  kill(2);
  group.restart(1, Origin::restarted);
  EXPECT_FALSE(commits_within(1s));
  EXPECT_TRUE(group[1].do_without(2));
  EXPECT_FALSE(group[1].do_without(0));
  EXPECT_TRUE(commits());
  move(2, 3);
}

TEST_F(Moving, AnEmptyDiskCannotBeVouchedFor) {
  kill(2);
  group.restart(1, Origin::empty, {});
  EXPECT_FALSE(group[1].do_without(2));
  EXPECT_FALSE(commits_within(1s));
}

}  // namespace
}  // namespace tw::replication
