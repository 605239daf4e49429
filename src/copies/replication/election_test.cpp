#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using Elections = sim::Scenario;

TEST_F(Elections, CopyZeroWinsTheFirstEvenIfItStartsLate) {
  group.start(1, Origin::created);
  group.start(2, Origin::created);
  group.run(300ms);
  group.start(0, Origin::created);
  ASSERT_TRUE(commits());
  EXPECT_EQ(group.leader(), 0);
  EXPECT_EQ(group[0].term(), 1);
}

TEST_F(Elections, AFirstStartNeedsEveryCopy) {
  group.start(1, Origin::created);
  group.start(2, Origin::created);
  EXPECT_FALSE(commits());
  group.start(0, Origin::created);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Elections, ASilentLeaderIsReplacedInOneElectionWithinTheFailoverBudget) {
  group.weather.most_delay = 1ms;
  group.member(1).sync_time = group.member(2).sync_time = 5ms;
  found();
  group.member(0).paused = true;
  EXPECT_TRUE(commits_within(80ms));
  EXPECT_EQ(group[1].term(), 2);
}

TEST_F(Elections, ABrokenConnectionCutsTheWaitShort) {
  found();
  group.proposals_per_step = 0;
  group.run(3ms);
  kill(0);
  EXPECT_TRUE(commits_within(15ms));
}

TEST_F(Elections, TheFollowerWithTheBetterLogStandsAtOnce) {
  found();
  group.cut(0, 1);
  group.run(20ms);
  group.proposals_per_step = 0;
  group.run(3ms);
  kill(0);
  EXPECT_TRUE(commits_within(15ms));
  EXPECT_EQ(group.leader(), 2);
}

TEST_F(Elections, ShortPausesOfAnIdleLeaderSetOffNone) {
  found();
  group.proposals_per_step = 0;
  for (Duration gap = 11ms; gap <= 21ms; gap += 1ms) {
    group.run(gap);
    pause(0, 30ms);
  }
  group.run(100ms);
  EXPECT_EQ(group[1].term(), 1);
}

/// Whoever leads is short of processor time, as a leader has the most work.
class StarvedLeaders : public sim::Scenario {
 protected:
  /// Returns how many elections that caused.
  Term pause_each_leader(int times, Duration pause_lasts) {
    const Term before = group[1].term();
    for (; times > 0; --times) {
      EXPECT_TRUE(commits());
      pause(group.leader().value(), pause_lasts);
      group.run(100ms);
    }
    return group[1].term() - before;
  }

  bool fails_over_in_time() {
    group.member(group.leader().value()).paused = true;
    return commits_within(80ms);
  }
};

TEST_F(StarvedLeaders, AreSoonLeftInOffice) {
  found();
  EXPECT_GT(pause_each_leader(12, 120ms), 0U);
  EXPECT_LE(pause_each_leader(100, 120ms), 1U) << "only copy 0's return";
}

TEST_F(StarvedLeaders, AreReplacedAsQuicklyAsEverOnceThatIsOver) {
  found();
  pause_each_leader(12, 120ms);
  group.run(11s);
  EXPECT_TRUE(fails_over_in_time());
}

TEST_F(StarvedLeaders, GiveUpAHandoverAsSoonAsEver) {
  found();
  pause_each_leader(12, 120ms);
  group.run(2s);
  ASSERT_EQ(group.leader(), 0);
  group[2].set_ready_to_lead(false);
  group.run(20ms);
  group[0].retire();
  group.power_off(1);
  ASSERT_TRUE(group.run_until([&] { return !group[0].accepts_proposals(); }, 5ms));
  EXPECT_TRUE(group.run_until([&] { return group[0].accepts_proposals(); }, 50ms));
}

TEST_F(StarvedLeaders, AreNotConfusedWithRepeatedOutages) {
  found();
  pause_each_leader(12, 300ms);
  EXPECT_TRUE(fails_over_in_time());
}

/// The leader has just begun to send an entry that takes 800 ms to arrive.
class LargeEntry : public sim::Scenario {
 protected:
  void SetUp() override {
    found();
    group.weather.per_byte = 200ns;
    group.payload_bytes = 4'000'000;
    group.step();
    large = log(0).last();
    group.payload_bytes = 16;
  }

  Index large = 0;
};

TEST_F(LargeEntry, SetsOffNoElection) {
  ASSERT_TRUE(group.run_until([&] { return group.committed() > large; }));
  EXPECT_TRUE(becomes_healthy());
  EXPECT_EQ(group[1].term(), 1);
}

TEST_F(LargeEntry, DoesNotShieldALeaderThatIsPaused) {
  group.run(300ms);
  ASSERT_EQ(group[1].term(), 1);
  group.member(0).paused = true;
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 70ms));
}

TEST_F(LargeEntry, DoesNotShieldALeaderThatCannotHear) {
  group.run(300ms);
  ASSERT_EQ(group[1].term(), 1);
  group.cut(1, 0);
  group.cut(2, 0);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 170ms));
}

class LargeEntryWithDeadlines : public sim::Scenario {
 protected:
  LargeEntryWithDeadlines() : Scenario({.fails_over_quickly = true}) {}

  void send_over_line(Duration per_byte) {
    found();
    group.weather.per_byte = per_byte;
    group.payload_bytes = 16'000'000;
    group.step();
    group.payload_bytes = 16;
  }
};

TEST_F(LargeEntryWithDeadlines, SetsOffNoElectionOnASoundLine) {
  send_over_line(17ns);
  const Index large = log(0).last();
  ASSERT_TRUE(group.run_until([&] { return group.committed() > large; }));
  EXPECT_EQ(group[1].term(), 1);
}

TEST_F(LargeEntryWithDeadlines, DoesNotShieldALeaderOnASlowLine) {
  send_over_line(160ns);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 400ms));
}

TEST_F(Elections, ALeaderWhoseLineOnlyTricklesIsReplaced) {
  found();
  group.weather.per_byte = 100us;
  group.payload_bytes = 100'000;
  group.step();
  group.proposals_per_step = 0;
  group.weather.per_byte = {};
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 170ms));
}

TEST_F(Elections, SignsOfLifeOfAnEarlierTermKeepNobodyLoyal) {
  found();
  group.isolate(0);
  ASSERT_TRUE(becomes_leader(1));
  group.run(20ms);
  Bytes sign;
  write_message(sign, SignOfLife{.term = 1, .leads = true});
  group[2].receive(0, sign, group.now());
  EXPECT_EQ(group[2].leader(), 1);
}

TEST_F(Elections, CopiesThatWereAllPausedBlameNobody) {
  found();
  group.member(1).paused = group.member(2).paused = true;
  group.isolate(0);  // Nothing waits for them when they wake.
  pause(0, 2s);
  group.member(1).paused = group.member(2).paused = false;
  group.run(5ms);
  group.heal();
  ASSERT_TRUE(commits());
  EXPECT_EQ(group[0].term(), 1);
}

TEST_F(Elections, AFollowerThatLosesTheLeaderDoesNotDisturbIt) {
  found();
  group.proposals_per_step = 0;
  group.cut(0, 1);
  group.run(1s);
  group.heal();
  EXPECT_TRUE(becomes_healthy());
  EXPECT_EQ(group[1].term(), 1);
}

TEST_F(Elections, ALeaderThatCannotHearStepsDownAndIsReplaced) {
  found();
  group.cut(1, 0);
  group.cut(2, 0);
  EXPECT_TRUE(becomes_leader(1));
  EXPECT_FALSE(group[0].leading());
  EXPECT_TRUE(commits());
}

TEST_F(Elections, AVoteIsGivenOnlyOnceItIsOnDisk) {
  found();
  group.member(2).disk_stuck = true;
  kill(0);
  group.run(1s);
  EXPECT_EQ(group.leader(), std::nullopt);
  group.member(2).disk_stuck = false;
  EXPECT_TRUE(commits());
}

TEST_F(Elections, EntriesOfAnEarlierTermCommitOnlyWithOneOfTheLeadersOwn) {
  found();
  group.cut(0, 2);
  group.cut(1, 0);
  group.run(20ms);
  kill(0);
  const Index committed = group.committed();
  group.filter = [](CopyId, CopyId, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    return append == nullptr || !append->entry || append->entry->term == 1;
  };
  group.run(200ms);
  ASSERT_GT(std::min(log(1).synced(), log(2).synced()), committed);
  EXPECT_EQ(group.committed(), committed);
  group.filter = {};
  EXPECT_TRUE(commits());
}

TEST_F(Elections, DisksSlowerThanTheTimeoutStillElect) {
  found();
  group.member(1).sync_time = 170ms;
  group.member(2).sync_time = 400ms;
  kill(0);
  EXPECT_TRUE(commits());
}

TEST_F(Elections, ACopyWhoseLogFailsHaltsAndTheOthersGoOn) {
  found();
  log(0).fail("a sync failed");
  EXPECT_TRUE(commits());
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_EQ(detail(0), "a sync failed");
}

using Handover = sim::Scenario;

TEST_F(Handover, LeadershipReturnsToCopyZeroOnlyOnceItHasBeenReadyForAWhile) {
  found();
  pause(0, 300ms);
  group[0].set_ready_to_lead(false);
  group.run(2s);
  group[0].set_ready_to_lead(true);
  group.run(300ms);
  ASSERT_EQ(group.leader(), 1);

  ASSERT_TRUE(group.run_until([&] { return !group[1].accepts_proposals(); }));
  const Index last = log(1).last();
  EXPECT_TRUE(commits_within(15ms));
  EXPECT_EQ(group.leader(), 0);
  EXPECT_EQ(log(0).term_at(last), 2) << "nothing proposed is thrown away";
}

TEST_F(Handover, ARetiringLeaderHandsOverAndNeverLeadsAgain) {
  found();
  group[0].retire();
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 15ms));
  group.run(2s);
  EXPECT_EQ(group.leader(), 1);
}

TEST_F(Handover, ALeaderThatWritesNothingHandsOverToACopyWithALongerLog) {
  found();
  group.isolate(0);
  group.run(10ms);
  group.proposals_per_step = 0;
  group.member(1).proposed_in = 2;
  ASSERT_TRUE(group.run_until([&] { return group.leader() == 1; }));
  ASSERT_GT(log(0).last(), log(1).last());
  group.heal();
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 0; }));
}

TEST_F(Handover, WaitsForAColdSuccessorToWarmUp) {
  found();
  group[1].set_cold(true);
  group.run(20ms);
  group[0].retire();
  group.run(200ms);
  EXPECT_EQ(group.leader(), 0);
  EXPECT_TRUE(group[1].is_successor());
  EXPECT_FALSE(group[2].is_successor());
  group[1].set_cold(false);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 30ms));
}

TEST_F(Handover, GoesAheadIfTheSuccessorStaysCold) {
  found();
  group[1].set_cold(true);
  group.run(20ms);
  group[0].retire();
  EXPECT_TRUE(group.run_until([&] { return group.leader() == 1; }, 1100ms));
}

TEST_F(Handover, AReluctantCopyLeadsOnlyWhileNoOtherCan) {
  found();
  group[0].set_reluctant(true);
  group[1].set_reluctant(true);
  group.run(2s);
  EXPECT_EQ(group.leader(), 2);
  group.power_off(2);
  group.run(500ms);
  EXPECT_TRUE(commits_within(15ms));
  group[0].set_reluctant(false);
  group.run(2s);
  EXPECT_EQ(group.leader(), 0);
}

TEST_F(Handover, OneThatFailsIsGivenUp) {
  found();
  group[2].set_ready_to_lead(false);
  group.run(20ms);
  group[0].retire();
  group.power_off(1);
  group.run(2ms);
  EXPECT_THAT(detail(0), HasSubstr("handing over to copy 1"));
  EXPECT_TRUE(commits_within(70ms));
  EXPECT_EQ(group.leader(), 0);
}

struct Pinned : sim::Scenario {
  Pinned() : Scenario({.pinned = true}) {}
};

TEST_F(Pinned, NoOtherCopyStands) {
  found();
  kill(0);
  group.run(2s);
  EXPECT_EQ(group[1].term(), 1);
  EXPECT_EQ(detail(1), "waiting for a leader");
}

TEST_F(Pinned, TheLeaderFetchesWhatOnlyTheOthersSynced) {
  found();
  for (const Origin origin : {Origin::restarted, Origin::vouched}) {
    group.member(0).disk_stuck = true;
    group.run(200ms);
    ASSERT_LT(log(0).synced() + 100, group.committed());
    group.member(0).disk_stuck = false;
    group.restart(0, origin);
    EXPECT_TRUE(commits());
  }
}

}  // namespace
}  // namespace tw::replication
