#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration allowance = 8ms;
/// The promised word, the allowance, and four round trips of 2 ms with their syncs.
constexpr Duration takeover_time = allowance / 2 + allowance + 10ms;
/// Until the third copy has been fed, then a round trip for its entries and one for its vote.
constexpr Duration fetch_time = 6ms;

class Heirs : public sim::Scenario {
 protected:
  Heirs() : Scenario({.allowance = allowance}) {
    group.awaited = {.held = true, .committed = false};
    found();
    group.run(100ms);
  }

  /// Whether copy 1 leads and may let work out, within the limit.
  bool heir_serves_within(Duration limit) {
    return group.run_until([&] { return group[1].leading() && log(1).term_at(group[1].held()) == 2; }, limit);
  }
  Term latest_term() { return std::max({group[0].term(), group[1].term(), group[2].term()}); }
};

TEST_F(Heirs, EveryCopyKnowsWhichIsNamed) {
  for (CopyId copy = 0; copy < 3; ++copy) {
    EXPECT_EQ(group[copy].heir(), 1);
    EXPECT_EQ(group[copy].is_heir(), copy == 1);
  }
}

TEST_F(Heirs, TakeOverFromAPausedLeader) {
  group.member(0).paused = true;
  EXPECT_TRUE(heir_serves_within(takeover_time));
  EXPECT_EQ(group[1].why_leading(), Cause::leader_late);
}

TEST_F(Heirs, TakeOverAtOnceWhenTheConnectionBreaks) {
  group.proposals_per_step = 0;
  group.run(3ms);
  kill(0);
  EXPECT_TRUE(heir_serves_within(12ms));
  EXPECT_EQ(group[1].why_leading(), Cause::leader_lost);
}

TEST_F(Heirs, TakeOverFromALeaderThatIsNeverSilentButLate) {
  group.run(1s);
  group.member(0).send_delay = 15ms;
  EXPECT_TRUE(heir_serves_within(takeover_time));
  group.run(20s);
  EXPECT_EQ(latest_term(), 2) << "it gets nothing back while it limps";
  EXPECT_EQ(group[1].heir(), 2);
  group.member(0).send_delay = {};
  group.run(11s);
  EXPECT_EQ(group.leader(), 0);
  EXPECT_EQ(group[0].why_leading(), Cause::handed_over);
}

TEST_F(Heirs, TakeOverFromALeaderThatSpeaksButCannotHear) {
  group.cut(1, 0);
  group.cut(2, 0);
  EXPECT_TRUE(heir_serves_within(takeover_time + fetch_time));
}

TEST_F(Heirs, FeedTheThirdCopyWhatItLacksWithoutBeingAsked) {
  group.cut(0, 2);
  ASSERT_TRUE(group.run_until([&] { return log(1).last() > log(2).last() + 3; }));
  group.member(0).paused = true;
  ASSERT_TRUE(group.run_until([&] { return group[1].leading(); }));
  group.cut(2, 1);
  EXPECT_TRUE(group.run_until([&] { return log(2).term_at(log(2).last()) == 2; }, 20ms));
}

TEST_F(Heirs, FetchWhatOnlyTheThirdCopyHolds) {
  group.cut(0, 1);
  ASSERT_TRUE(group.run_until([&] { return group[0].held() > log(1).last() + 3; }));
  const Index held = group[0].held();
  group.member(0).paused = true;
  ASSERT_TRUE(heir_serves_within(takeover_time + fetch_time));
  EXPECT_EQ(log(1).term_at(held), 1);
  EXPECT_FALSE(group[1].may_lack_held());
}

TEST_F(Heirs, ThatAreColdLeaveItToTheElectionTimeout) {
  group[1].set_ready_to_lead(false);
  pause(0, 30ms);
  group.run(100ms);
  EXPECT_EQ(latest_term(), 1);
}

TEST_F(Heirs, ThatAloneLoseTheLeaderAreOverruledAndReplaced) {
  group.cut(0, 1);
  group.run(1s);
  EXPECT_EQ(group.leader(), 0);
  EXPECT_EQ(latest_term(), 1);
  EXPECT_EQ(group[0].heir(), 2);
}

TEST_F(Heirs, ThatLimpAreReplacedUntilTheyHaveProvedThemselves) {
  group.run(1s);
  group.member(1).send_delay = 15ms;
  group.run(200ms);
  EXPECT_EQ(group[0].heir(), 2);
  group.member(1).send_delay = {};
  group.run(5s);
  EXPECT_EQ(group[0].heir(), 2);
  group.run(6s);
  EXPECT_EQ(group[0].heir(), 1);
  EXPECT_EQ(latest_term(), 1);
}

TEST_F(Heirs, AreNotReplacedForOneStallThatDelaysManyAnswers) {
  group.run(1s);
  group.member(1).send_delay = 15ms;
  group.run(20ms);
  group.member(1).send_delay = {};
  EXPECT_FALSE(group.run_until([&] { return group[0].heir() != 1; }, 200ms));
}

TEST_F(Heirs, LeaveAShortStallAloneIfTheTakeoverWouldWaitLongerForADisk) {
  group.member(2).sync_time = 60ms;
  group.run(1s);
  for (int stall = 0; stall < 2; ++stall) {
    pause(0, 20ms);
    group.run(107ms);
  }
  EXPECT_EQ(latest_term(), 1);
}

TEST_F(Heirs, BlameNobodyWhenAllThreeWereAsleep) {
  for (Duration asleep = 5ms; asleep < 60ms; asleep += 1ms) {
    group.member(1).paused = group.member(2).paused = true;
    pause(0, asleep);
    group.member(1).paused = group.member(2).paused = false;
    group.run(37ms);
  }
  EXPECT_EQ(latest_term(), 1);
}

TEST_F(Heirs, StayPutWhenTheWholeNetworkIsSlow) {
  group.weather = {.least_delay = 10ms, .most_delay = 10ms};
  group.run(200ms);
  const Term settled = latest_term();
  group.run(10s);
  EXPECT_EQ(latest_term(), settled);
  EXPECT_TRUE(commits_within(50ms));
}

TEST_F(Heirs, SoonStayPutWhenEveryMachineStallsInTurn) {
  const auto stall_each = [&](int times) {
    for (int stall = 0; stall < times; ++stall) {
      pause(stall % 3, 25ms);
      group.run(40ms);
    }
  };
  stall_each(15);
  const Term settled = latest_term();
  stall_each(300);
  EXPECT_LE(latest_term(), settled + 1) << "only copy 0's return";
}

TEST_F(Heirs, SoonStayPutWhenItIsLeadingThatMakesAMachineLate) {
  for (int stall = 0; stall < 100; ++stall) {
    Duration& delay = group.member(group.leader().value()).send_delay;
    delay = 15ms;
    group.run(30ms);
    delay = {};
    group.run(70ms);
  }
  EXPECT_LE(latest_term(), 7);
}

TEST_F(Heirs, KeepTheShardFromAMachineThatStallsAgainAndAgain) {
  for (int stall = 0; stall < 33; ++stall) {
    pause(0, 40ms);
    group.run(1s);
  }
  EXPECT_EQ(latest_term(), 6) << "three takeovers make the habit, with two returns between them";
  EXPECT_EQ(group.leader(), 1);
}

TEST_F(Heirs, TakeOverFromALeaderThatIsStarvedInShortSlices) {
  for (int slice = 0; slice < 8; ++slice) {
    pause(0, 11ms);
    group.run(9ms);
  }
  EXPECT_EQ(group.leader(), 1);
}

TEST_F(Heirs, AreTheLastLeadersAfterAFalseAlarm) {
  pause(0, 18ms);
  group.run(100ms);
  EXPECT_EQ(group.leader(), 1);
  EXPECT_EQ(group[1].heir(), 0);
}

TEST_F(Heirs, CostAnIdleShardNoMessages) {
  group.proposals_per_step = 0;
  group.run(100ms);
  int sent = 0;
  group.filter = [&](CopyId, CopyId, const Message&) { return ++sent > 0; };
  group.run(100 * sim::heartbeat);
  EXPECT_EQ(sent, 4 * 100);
}

}  // namespace
}  // namespace tw::replication
