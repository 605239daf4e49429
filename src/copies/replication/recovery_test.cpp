#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The group's checker fails any of these in which something committed is lost.
struct Restarts : sim::Scenario {
  /// Leaves entries committed on copies 0 and 1 alone. Returns copy 1's disk from before them.
  MemoryLog::Image commit_without_copy_two() {
    found();
    MemoryLog::Image before = log(1).disk();
    group.isolate(2);
    group.run(100ms);
    return before;
  }
};

TEST_F(Restarts, ALeaderWhoseDiskStandsStillIsNoCurrentCopy) {
  found();
  ASSERT_TRUE(becomes_healthy());
  group.member(0).disk_stuck = true;
  group.run(500ms);
  EXPECT_TRUE(commits());
  EXPECT_EQ(group[0].status().current_copies, 2U);
  EXPECT_THAT(group[0].status().behind, testing::ElementsAre(0));
  group.member(0).disk_stuck = false;
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, NorIsOneWhoseEverySyncIsSlow) {
  found();
  group.member(0).sync_time = 500ms;
  group.run(2s);
  EXPECT_FALSE(group.run_until([&] { return group[0].status().current_copies == 3; }, 2s));
}

TEST_F(Restarts, AFollowerRejoinsWithoutAnElection) {
  found();
  group.restart(1);
  group.run(20ms);
  group.power_off(2);
  EXPECT_TRUE(commits());
  EXPECT_EQ(group[0].term(), 1);
}

TEST_F(Restarts, AnOldDiskWaitsForTheCopyThatKnowsBetter) {
  const MemoryLog::Image old = commit_without_copy_two();
  kill(0);
  group.restart(1, Origin::restarted, old);
  group.heal();
  EXPECT_FALSE(commits());
  EXPECT_EQ(detail(1), "waiting to hear from copy 0, or for an operator to vouch for this disk");
  group.restart(0);
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, ACopyTakesNoPartUntilItHasSyncedTheBestLog) {
  found();
  group.filter = [](CopyId, CopyId to, const Message& message) {
    return to != 1 || !std::holds_alternative<Append>(message);
  };
  group.restart(1, Origin::empty, {});
  group.run(200ms);
  EXPECT_THAT(detail(1), HasSubstr("catching up: 0 of"));
  group.member(1).disk_stuck = true;
  group.filter = {};
  group.run(200ms);
  EXPECT_EQ(role(1), Role::recovering);
  group.member(1).disk_stuck = false;
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, AnEntryThatTakesLongerToSendThanAnElectionIsPulledAllTheSame) {
  found();
  group.isolate(2);
  group.payload_bytes = 200'000;
  group.step();
  group.payload_bytes = 16;
  group.run(100ms);
  for (CopyId copy = 0; copy < 3; ++copy) group.restart(copy);
  // With a second copy short of it, no leader can take the pull's place.
  group.restart(1, Origin::empty, {});
  group.heal();
  group.weather.per_byte = 1us;
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, AllThreeComeBackWithOneOldDisk) {
  const MemoryLog::Image old = commit_without_copy_two();
  group.restart(0);
  group.restart(1, Origin::restarted, old);
  group.restart(2);
  group.heal();
  EXPECT_TRUE(commits());
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, AVouchedDiskNeedsOnlyOneOtherCopy) {
  commit_without_copy_two();
  kill(0);
  group.restart(1, Origin::vouched);
  group.heal();
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, ReplacingTheDeadCopyEndsTheWait) {
  commit_without_copy_two();
  group.restart(1);
  group.restart(0, Origin::empty, {});
  group.heal();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, AFirstStartThatEndedBeforeAnyWriteIsNotTakenForLostDisks) {
  group.start_all(Origin::created);
  for (CopyId copy = 0; copy < 3; ++copy) group.restart(copy);
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, ACopyCreatedTwiceFallsBackToTheRule) {
  commit_without_copy_two();
  kill(0);
  group.restart(1, Origin::created, {});
  group.heal();
  EXPECT_FALSE(commits());
  group.restart(0);
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, NorDoesItFoundTheShardAnewWithOneThatNeverStarted) {
  group.start(0, Origin::vouched);
  group.start(1, Origin::vouched);
  ASSERT_TRUE(commits());
  group.power_off(0);
  group.restart(1, Origin::created, {});
  group.start(2, Origin::created);
  EXPECT_FALSE(commits());
  group.restart(0);
  EXPECT_FALSE(commits());
  EXPECT_THAT(detail(0), HasSubstr("two of the shard's disks are empty"));
  group.restart(0, Origin::vouched);
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, TwoEmptyDisksHaltEvenAfterARestart) {
  found();
  group.restart(0, Origin::empty, {});
  group.restart(1, Origin::empty, {});
  EXPECT_FALSE(commits());
  group.restart(1);  // It is no less empty for having been started once.
  group.restart(2);
  EXPECT_FALSE(commits());
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_EQ(role(1), Role::halted);
  EXPECT_THAT(detail(2), HasSubstr("two of the shard's disks are empty"));
}

TEST_F(Restarts, AVouchedDiskRefillsTwoEmptyOnes) {
  found();
  group.proposals_per_step = 0;
  group.run(20ms);
  group.restart(0, Origin::empty, {});
  group.restart(1, Origin::empty, {});
  group.run(200ms);
  ASSERT_EQ(role(0), Role::halted);
  group.restart(2, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Restarts, AnAcknowledgementFromBeforeTheRestartIsVoid) {
  found();
  group.isolate(2);
  std::optional<Ack> late;
  group.filter = [&](CopyId from, CopyId, const Message& message) {
    const auto* ack = std::get_if<Ack>(&message);
    if (from == 1 && ack != nullptr && ack->counts) late = *ack;
    return ack == nullptr;
  };
  group.run(20ms);
  const Index committed = group[0].committed();
  group.restart(1, Origin::empty, {});
  group.run(5ms);
  ASSERT_GT(late->synced, committed);
  Bytes bytes;
  write_message(bytes, *late);
  group[0].receive(1, bytes, group.now());
  group.step();
  EXPECT_EQ(group[0].committed(), committed);
}

TEST_F(Restarts, ACommitBetweenTheTwoAnswersIsNotMissed) {
  found();
  group.proposals_per_step = 0;
  group.run(3ms);

  // Copy 1 acknowledges entries that only it has synced, loses its disk, and hears from copy 2.
  group.proposals_per_step = 1;
  group.member(0).disk_stuck = true;
  group.cut(0, 2);
  group.run(10ms);
  group.proposals_per_step = 0;
  group.run(3ms);
  const Index last = log(0).last();
  group.cut(0, 1);
  group.cut(1, 0);
  group.restart(1, Origin::empty, {});
  group.run(4ms);

  // Copy 2 gets them now, and that commits them.
  group.heal();
  group.isolate(1);
  ASSERT_TRUE(group.run_until([&] { return group.committed() == last; }));

  // The leader loses them. It answers copy 1, and the two must not go on without them.
  group.member(0).disk_stuck = false;
  group.restart(0, Origin::vouched);
  group.heal();
  group.isolate(2);
  EXPECT_FALSE(commits());
  group.heal();
  EXPECT_TRUE(commits());
}

TEST_F(Restarts, NoVoteIsGivenInTheAdoptedTerm) {
  found();
  group.proposals_per_step = 0;
  group.restart(1, Origin::empty, {});
  ASSERT_TRUE(group.run_until([&] { return role(1) == Role::follower; }));
  std::vector<bool> granted;
  group.filter = [&](CopyId, CopyId, const Message& message) {
    if (const auto* reply = std::get_if<VoteReply>(&message)) granted.push_back(reply->granted);
    return false;
  };
  for (const Term term : {1, 2}) {
    Bytes bytes;
    write_message(bytes, VoteRequest{.term = term, .nonce = 1, .end = end_of(log(0))});
    group[1].receive(2, bytes, group.now());
    group.run(3ms);
  }
  EXPECT_THAT(granted, testing::ElementsAre(false, true));
}

struct TwoCopies : sim::Scenario {
  TwoCopies() : Scenario({.copies = 2}) {}
};

TEST_F(TwoCopies, BothAreNeededAndEitherRefillsTheOther) {
  found();
  group.power_off(1);
  EXPECT_FALSE(commits());
  for (const CopyId copy : {1, 0}) {
    group.restart(copy, Origin::empty, {});
    EXPECT_TRUE(commits());
  }
}

}  // namespace
}  // namespace tw::replication
