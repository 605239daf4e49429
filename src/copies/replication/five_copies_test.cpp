#include "replication/sim/scenario.hpp"
#include "storage/sealed.hpp"
#include "storage/state_file.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

class FiveCopies : public sim::Scenario {
 protected:
  FiveCopies() : Scenario({.copies = 5, .heir_wait = 16ms, .never_leads = 4}) { found(); }

  /// Copy 0 leads. The holder is left frozen and out of reach, and the next starts on an empty disk.
  void move(CopyId copy) {
    group[0].evict(copy);
    ASSERT_TRUE(group.run_until([&] {
      return std::ranges::any_of(group[0].status().absences,
                                 [&](Absence each) { return each.copy == copy && each.is_vacant; });
    }));
    group[0].name_holder(copy, spare);
    group.swap_process(copy, former[copy]);
    group.member(copy).holder = spare;
    group.start(copy, Origin::empty);
  }

  bool joins(CopyId copy) {
    return group.run_until([&] { return role(copy) != Role::recovering; }, 2s);
  }

  static constexpr WorkerAddress spare{5, 0};
  std::array<sim::Group::Process, max_copies> former;
};

TEST_F(FiveCopies, GoOnWithoutAnyTwoAndNotWithoutThree) {
  for (CopyId one = 0; one < 5; ++one) {
    for (CopyId other = 0; other < one; ++other) {
      kill(one);
      kill(other);
      EXPECT_TRUE(commits_within(300ms)) << one << " and " << other;
      group.restart(one);
      group.restart(other);
      ASSERT_TRUE(joins(one) && joins(other) && becomes_healthy());
    }
  }
  for (const CopyId copy : {2, 3, 4}) kill(copy);
  EXPECT_FALSE(commits());
  EXPECT_EQ(group.leader(), std::nullopt);
}

TEST_F(FiveCopies, NeedNoOperatorAfterAPowerCutThatOneDoesNotSurvive) {
  for (CopyId copy = 0; copy < 5; ++copy) group.power_off(copy);
  for (const CopyId copy : {1, 2, 3}) group.restart(copy);
  EXPECT_FALSE(commits());
  group.restart(4);
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, NeedAVouchIfTwoDoNot) {
  for (CopyId copy = 0; copy < 5; ++copy) group.power_off(copy);
  for (const CopyId copy : {2, 3, 4}) group.restart(copy);
  EXPECT_FALSE(commits());
  for (const CopyId copy : {2, 3, 4}) group[copy].vouch();
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, OutlastACrashBesideALostRoom) {
  kill(0);
  kill(1);
  group.crash(2);
  group.start(2, Origin::restarted);
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, AnEmptyDiskHearsFromAllSinceAnotherMayBeOld) {
  const MemoryLog::Image old = log(2).disk();
  group.isolate(3);
  group.isolate(4);
  ASSERT_TRUE(commits());
  kill(0);
  group.restart(1, Origin::empty, {});
  group.restart(2, Origin::restarted, old);
  group.heal();
  EXPECT_FALSE(joins(1));
  EXPECT_FALSE(joins(2));
  group.restart(0);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(FiveCopies, ALeaderThatMissedAClaimLearnsOfItFromTheNextAcknowledgement) {
  group.proposals_per_step = 0;
  group.run(30ms);
  const MemoryLog::Image old = log(1).disk();
  const Index before = group.committed();
  // Only heartbeats reach the others, so the leader has one acknowledgement and needs a second.
  bool may_feed = false;
  group.filter = [&](CopyId from, CopyId to, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    return from != 0 || to == 1 || append == nullptr || !append->entry || (may_feed && to == 2);
  };
  group.proposals_per_step = 1;
  group.step();
  group.proposals_per_step = 0;
  group.run(5ms);
  group.cut(0, 1);
  group.cut(1, 0);
  group.restart(1, Origin::restarted, old);
  ASSERT_TRUE(joins(1));
  may_feed = true;
  ASSERT_TRUE(group.run_until([&] { return log(2).synced() > before; }));
  group.run(5ms);
  EXPECT_EQ(group.committed(), before);
}

TEST_F(FiveCopies, AnHeirTakesOverFromALateLeaderBeforeAnElectionCould) {
  for (CopyId copy = 0; copy < 5; ++copy) group[copy].set_cold(false);
  group.run(2s);
  ASSERT_TRUE(group[0].status().heir);
  const CopyId heir = *group[0].status().heir;
  group.member(0).paused = true;
  EXPECT_TRUE(group.run_until([&] { return group.leader() == heir; }, 35ms));
}

TEST_F(FiveCopies, AnEmptyDiskNeedsOnlyThreeThatHaveJoined) {
  kill(3);
  group.restart(1, Origin::empty, {});
  EXPECT_TRUE(joins(1));
}

TEST_F(FiveCopies, KeepTheSilentOnesPlaceUntilItIsGivenAway) {
  group.member(3).paused = true;
  group.run(4s);
  EXPECT_FALSE(group[0].status().vacancy());
  kill(1);
  kill(2);
  group.member(3).paused = false;
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, ReplaceTwoThatAreDeadAndThenOutlastTwoMore) {
  kill(1);
  kill(2);
  group.run(1s);
  for (const CopyId copy : {1, 2}) {
    move(copy);
    ASSERT_TRUE(joins(copy));
  }
  ASSERT_TRUE(becomes_healthy());
  kill(0);
  kill(3);
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, OnePlaceIsGivenAwayJustAsAnotherIsClosed) {
  kill(1);
  kill(2);
  group.run(1s);
  group[0].evict(2);
  ASSERT_TRUE(group.run_until([&] { return group[0].status().vacancy().has_value(); }));
  group[0].evict(1);
  group[0].name_holder(2, spare);
  EXPECT_TRUE(group.run_until([&] { return log(3).disk().ballot.places[2].holder == spare; }));
}

TEST_F(FiveCopies, FinishAMoveThoughAnotherCrashesInIt) {
  move(1);
  kill(2);
  EXPECT_TRUE(commits_within(300ms));
  EXPECT_TRUE(joins(1));
}

TEST_F(FiveCopies, AnEvictedCopyDoesNotTakeItsPlaceBackWithoutTheLeader) {
  group[0].evict(1);
  group.run(1s);
  EXPECT_TRUE(group[0].status().vacancy());
  EXPECT_TRUE(group.run_until([&] { return role(1) == Role::follower; })) << "nobody was named";
}

TEST_F(FiveCopies, OneThatCannotStandFindsALeaderThatItHasNotHeardOf) {
  group.isolate(4);
  kill(1);
  group.run(1s);
  move(1);
  ASSERT_TRUE(joins(1));
  for (const CopyId copy : {0, 2, 3}) group[copy].retire();
  ASSERT_TRUE(becomes_leader(1));
  kill(0);
  kill(2);
  group.heal();
  EXPECT_TRUE(commits());
}

TEST_F(FiveCopies, ADiskFromBeforeAReplacementCountsAsEmptyBesideAnOldOne) {
  const MemoryLog::Image replaced = log(1).disk();
  group.restart(1, Origin::empty, {});
  ASSERT_TRUE(joins(1) && becomes_healthy());
  const MemoryLog::Image old = log(2).disk();
  group.isolate(3);
  group.isolate(4);
  ASSERT_TRUE(commits());
  kill(0);
  group.restart(1, Origin::restarted, replaced);
  group.restart(2, Origin::restarted, old);
  group.heal();
  EXPECT_FALSE(joins(1));
  EXPECT_FALSE(joins(2));
  group.restart(0);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(FiveCopies, SuchADiskStaysEmptyUntilItHasCaughtUp) {
  const MemoryLog::Image replaced = log(1).disk();
  group.restart(1, Origin::empty, {});
  ASSERT_TRUE(joins(1) && becomes_healthy());
  group.filter = [](CopyId, CopyId to, const Message& message) {
    return to != 1 || !std::holds_alternative<Append>(message);
  };
  group.restart(1, Origin::restarted, replaced);
  ASSERT_TRUE(group.run_until([&] { return log(1).disk().ballot.wrote_as != replaced.ballot.wrote_as; }));
  group.filter = {};
  kill(0);
  group.restart(1);
  group.restart(2);
  EXPECT_FALSE(joins(2));
}

TEST_F(FiveCopies, APeerThatIsWipedDoesNotLowerTheTargetThatItGave) {
  group.isolate(3);
  group.isolate(4);
  ASSERT_TRUE(commits());
  const MemoryLog::Image old = log(2).disk();
  ASSERT_TRUE(commits());
  kill(0);
  group.filter = [](CopyId, CopyId, const Message& message) {
    return std::holds_alternative<Hello>(message) || std::holds_alternative<Report>(message);
  };
  group.restart(2, Origin::restarted, old);
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return detail(2).starts_with("catching up"); }));
  group.restart(1, Origin::empty, {});
  EXPECT_FALSE(joins(2));
}

TEST_F(FiveCopies, APeerThatHasLostTheClaimGivesNoTarget) {
  group.proposals_per_step = 0;
  group.run(30ms);
  const MemoryLog::Image without_claim = log(1).disk();
  const StartNumber last_writer = log(2).ballot().wrote_as;
  Nonce token = 0;
  bool has_lost_it = false;
  // It goes on answering, but gets the claim only with a token of its earlier process.
  group.filter = [&](CopyId from, CopyId to, const Message& message) {
    const auto* hello = std::get_if<Hello>(&message);
    if (hello == nullptr || (from != 1 && to != 1)) return true;
    if (!has_lost_it) token = hello->token;
    return from != 1 && hello->token == token;
  };
  group.cut(0, 2);
  group.restart(2);
  ASSERT_TRUE(group.run_until([&] { return log(2).ballot().wrote_as != last_writer; }));
  has_lost_it = true;
  group.restart(1, Origin::restarted, without_claim);
  EXPECT_FALSE(joins(2));
}

TEST_F(FiveCopies, APlaceIsVacantOnlyOnceAMajorityHasClosedIt) {
  group.filter = [](CopyId from, CopyId, const Message& message) {
    return from < 3 || !std::holds_alternative<Census>(message);
  };
  group[0].evict(1);
  group.run(500ms);
  EXPECT_EQ(log(0).ballot().places[1].stage, Place::Stage::closing);
  group.filter = {};
  EXPECT_TRUE(group.run_until([&] { return group[0].status().vacancy().has_value(); }));
}

TEST_F(FiveCopies, AClaimThatOnlyTheAbsentOneHasEndsNoLaterProcess) {
  for (int round = 0; round < 8; ++round) {
    const MemoryLog::Image before = log(1).disk();
    group.filter = [](CopyId from, CopyId to, const Message& message) {
      const auto* hello = std::get_if<Hello>(&message);
      return from != 3 ? from != 1 || to == 3 || hello == nullptr || hello->claim == 0 : to == 1;
    };
    group.restart(1);
    ASSERT_TRUE(group.run_until([&] { return log(3).disk().ballot.roster[1] > before.ballot.roster[1]; }));
    group.isolate(3);
    group.filter = {};
    group.restart(1, Origin::restarted, before);
    ASSERT_TRUE(joins(1));
    group.heal();
    group.run(200ms);
    ASSERT_TRUE(becomes_healthy()) << detail(1);
  }
}

TEST(Ballots, FitTheStateFileWhenTheyAreFull) {
  for (const std::uint32_t copies : {3U, 5U}) {
    storage::State state;
    state.ballot.own_end.emplace();
    for (CopyId copy = 0; copy < copies; ++copy) {
      state.ballot.starts[copy].resize(storage::starts_kept_among(copies));
      state.ballot.endings[copy].resize(storage::endings_kept);
      state.ballot.places[copy].holder.emplace();
    }
    EXPECT_LE(storage::seal(to_bytes(state)).size(), 4096) << copies;
  }
}

}  // namespace
}  // namespace tw::replication
