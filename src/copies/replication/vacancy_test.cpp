#include "base/stored_fields.hpp"
#include "replication/local.hpp"
#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

constexpr WorkerAddress spare{3, 0};

struct Vacancies : sim::Scenario {
  bool is_vacated() {
    return group.run_until([&] { return group.leader() && group[*group.leader()].status().vacancy(); });
  }
  void lose_copy_2() {
    found();
    kill(2);
    ASSERT_TRUE(is_vacated());
  }
  /// Copy 2's machine is frozen out of reach, and another gets its place.
  void move_copy_2() {
    found();
    group.swap_process(2, frozen);
    ASSERT_TRUE(is_vacated());
    group[0].name_holder(2, spare);
    group.member(2).holder = spare;
    group.start(2, Origin::empty);
  }
  void claim_the_vacant_place_at_copy_1_alone() {
    lose_copy_2();
    group.filter = [](CopyId from, CopyId to, const Message& message) {
      const auto* hello = std::get_if<Hello>(&message);
      return from != 2 || to != 0 || hello == nullptr || hello->claim == 0;
    };
    group.start(2, Origin::restarted);
    ASSERT_TRUE(group.run_until([&] { return log(1).disk().ballot.places[2].stage == Place::Stage::open; }));
  }
  /// Copy 0 has the vacancy, and is cut off. To it and an empty disk, nothing has happened since.
  void vouch_for_copy_2_and_lose_the_disk_of_copy_1() {
    group.isolate(0);
    group.filter = {};
    group.restart(2, Origin::vouched);
    group.run(1s);
    group.restart(1, Origin::empty, {});
    kill(2);
    group.heal();
    EXPECT_TRUE(commits());
    group.restart(2);
    EXPECT_TRUE(becomes_healthy());
  }
  /// No other disk has that claim, and it outranks the naming of another holder.
  void put_back_a_claim_of_the_former_holder() {
    claim_the_vacant_place_at_copy_1_alone();
    const MemoryLog::Image backup = log(1).disk();
    kill(2);
    group.filter = {};
    group.restart(1, Origin::empty, {});
    ASSERT_TRUE(commits());
    ASSERT_TRUE(is_vacated());
    group[0].name_holder(2, spare);
    group.run(20ms);
    ASSERT_GT(backup.ballot.places[2], log(0).disk().ballot.places[2]);
    group.restart(1, Origin::restarted, backup);
  }

  sim::Group::Process frozen;
};

TEST_F(Vacancies, ASecondRestartNeedsNoOperator) {
  lose_copy_2();
  for (const CopyId copy : {0, 1}) {
    group.restart(copy);
    EXPECT_TRUE(commits());
  }
  group.restart(0);
  group.restart(1);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, NorDoesAnOldOrEmptyDisk) {
  found();
  const MemoryLog::Image backup = log(1).disk();
  kill(2);
  ASSERT_TRUE(is_vacated());
  group.restart(1, Origin::restarted, backup);
  EXPECT_TRUE(commits());
  group.restart(0, Origin::empty, {});
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AShortSilenceGivesUpNothing) {
  found();
  pause(2, 2500ms);
  kill(0);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, TheSameNodeFillsThePlaceAndKeepsItsLog) {
  group.on_refill = [](CopyId) { ADD_FAILURE() << "a log was set aside"; };
  lose_copy_2();
  group.restart(1, Origin::empty, {});
  ASSERT_TRUE(commits());
  group.restart(0);
  ASSERT_TRUE(commits());
  group.start(2, Origin::restarted);
  ASSERT_TRUE(becomes_healthy());
  EXPECT_FALSE(group[0].status().vacancy());
  kill(0);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AProcessThatWasOnlyPausedJoinsAgain) {
  found();
  pause(2, 4s);
  ASSERT_TRUE(group[0].status().vacancy());
  ASSERT_TRUE(becomes_healthy());
  kill(1);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, ItCountsOnlyOnceBothHaveItsClaimThoughAnOperatorVouches) {
  found();
  pause(2, 4s);
  kill(0);
  for (int time = 0; time < 2; ++time) {
    EXPECT_FALSE(commits());
    EXPECT_EQ(detail(2), "waiting to hear from copy 0, since it needs both other copies to take its place");
    group.restart(2, Origin::vouched);
  }
  group.restart(0, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

// The group's checker fails these two if anything committed is lost.
TEST_F(Vacancies, AVouchLeavesNoDiskWithAVacancyThatHasEnded) {
  lose_copy_2();
  vouch_for_copy_2_and_lose_the_disk_of_copy_1();
}

TEST_F(Vacancies, NorDoesOneInTheMiddleOfAClaim) {
  claim_the_vacant_place_at_copy_1_alone();
  vouch_for_copy_2_and_lose_the_disk_of_copy_1();
}

TEST_F(Vacancies, OneThatAnEarlierReleaseStoredMayHaveEndedThoughItsDiskIsVouchedFor) {
  lose_copy_2();
  group.run(20ms);
  MemoryLog::Image stale = log(0).disk();
  Bytes ballot;
  for_each_stored_field(stale.ballot, 4, [&]<class Field>(const Field& field) {
    if constexpr (tw::detail::is_array<Field>) {
      for (std::size_t at = 0; at < stored_elements<Field>(4); ++at) encode(ballot, field[at]);
    } else {
      encode(ballot, field);
    }
  });
  stale.ballot = from_stored<storage::Ballot>(ballot, 4, "the ballot");
  // A vouch ended it there with no word to copy 0. Here copy 0 forgets that word.
  group.start(2, Origin::restarted);
  ASSERT_TRUE(becomes_healthy());
  kill(0);
  ASSERT_TRUE(commits());
  kill(2);
  group.restart(0, Origin::vouched, stale);
  group.restart(1, Origin::empty, {});
  EXPECT_FALSE(commits());
  group.start(2, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, OneOfThisReleaseStandsBesideAnEmptyDisk) {
  lose_copy_2();
  group.restart(0, Origin::vouched);
  group.restart(1, Origin::empty, {});
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, ACopyThatIsVouchedForInTheMiddleOfAClaimRefillsTwoEmptyDisks) {
  found();
  group.proposals_per_step = 0;
  group.run(20ms);
  const StartNumber before = log(2).ballot().roster[2];
  group.restart(2);
  ASSERT_TRUE(group.run_until([&] { return log(2).disk().ballot.roster[2] != before; }));
  for (const CopyId copy : {0, 1}) group.restart(copy, Origin::empty, {});
  group.restart(2, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, AVouchedCopyIsNotShutOutByANumberThatItLostWithThePower) {
  lose_copy_2();
  group.start(2, Origin::vouched);
  group.member(2).disk_stuck = true;
  const MemoryLog::Image synced = log(2).disk();
  group.run(100ms);
  group.member(2).disk_stuck = false;
  group.restart(2, Origin::vouched, synced);
  EXPECT_TRUE(becomes_healthy()) << detail(2);
  kill(0);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AVouchedCopyWithASlowDiskChoosesOneNumberAndEndsTheVacancyOnceThatIsSaved) {
  lose_copy_2();
  group.start(2, Origin::vouched);
  group.member(2).disk_stuck = true;
  group.run(100ms);
  const StartNumber chosen = log(2).ballot().roster[2];
  group.run(100ms);
  EXPECT_TRUE(group[0].status().vacancy());
  group.member(2).disk_stuck = false;
  EXPECT_TRUE(becomes_healthy());
  EXPECT_EQ(log(0).ballot().roster[2], chosen);
}

TEST_F(Vacancies, AVouchedCopyBecomesTheWitnessOfAStartThatItMissed) {
  group.on_refill = [](CopyId) { ADD_FAILURE() << "a log was set aside"; };
  lose_copy_2();
  group.restart(0);
  ASSERT_TRUE(commits());
  group.start(2, Origin::vouched);
  ASSERT_TRUE(becomes_healthy());
  kill(1);
  ASSERT_TRUE(is_vacated());
  group.restart(0);
  EXPECT_TRUE(commits()) << detail(0);
}

TEST_F(Vacancies, ABackupFromTheVacancyDoesNotExcuseTheCopyThatHasReturned) {
  lose_copy_2();
  const MemoryLog::Image backup = log(0).disk();
  group.start(2, Origin::restarted);
  ASSERT_TRUE(becomes_healthy());
  group.isolate(1);
  group.run(200ms);
  kill(2);
  group.restart(0, Origin::restarted, backup);
  group.heal();
  EXPECT_FALSE(commits());
  group.start(2, Origin::restarted);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AClaimThatOnlyABackupHasDoesNotUndoAVacancy) {
  put_back_a_claim_of_the_former_holder();
  ASSERT_TRUE(commits()) << detail(1);
  ASSERT_TRUE(group.run_until([&] { return !group[0].places()[2].holder; }));
  ASSERT_TRUE(is_vacated());
  group[0].name_holder(2, spare);
  group.member(2).holder = spare;
  group.restart(2, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, UnlessTheOtherCopyRestartsTooForEitherDiskMayThenBeTheOldOne) {
  put_back_a_claim_of_the_former_holder();
  group.restart(0);
  EXPECT_FALSE(commits());
  EXPECT_EQ(detail(0), "waiting to hear from copy 2, or for an operator to vouch for this disk");
  group.restart(0, Origin::vouched);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AClaimThatOnlyTheDiskOfTheVacantPlaceHasHaltsNoCopy) {
  lose_copy_2();
  group.restart(1);
  ASSERT_TRUE(commits());
  // As if an earlier process of copy 1 had told only this disk of a claim, and lost it to a backup.
  MemoryLog::Image disk = log(2).disk();
  disk.ballot.roster[1] = log(1).ballot().roster[1] + 1;
  group.restart(2, Origin::restarted, disk);
  EXPECT_TRUE(becomes_healthy()) << detail(1);
}

struct ReplacedInAVacancy : Vacancies {
  void SetUp() override {
    lose_copy_2();
    group.restart(1);
    ASSERT_TRUE(commits());
    group.swap_process(1, frozen);
    group.start(2, Origin::restarted);
    group.member(1).holder = frozen.member.holder;
    group.start(1, Origin::empty);
    ASSERT_TRUE(becomes_healthy());
  }
  void restart_copy_2() {
    group.restart(2);
    ASSERT_TRUE(group.run_until([&] { return role(2) == Role::follower; }));
  }
  void expect_the_old_host_to_end_without_a_claim() {
    const StartNumber replacement = log(2).ballot().roster[1];
    group.isolate(1);
    group.run(2ms);  // What is under way is for the replacement.
    group.heal();
    group.cut(0, 1);
    group.swap_process(1, frozen);
    group.run(1s);
    group.heal();
    EXPECT_TRUE(group.run_until([&] { return group[1].status().superseded; }));
    EXPECT_FALSE(group[1].status().by_earlier);
    EXPECT_EQ(log(2).ballot().roster[1], replacement);
  }
};

TEST_F(ReplacedInAVacancy, TheOldHostEnds) { expect_the_old_host_to_end_without_a_claim(); }

TEST_F(ReplacedInAVacancy, EvenIfThePeerHasForgottenWhichStartedLast) {
  restart_copy_2();
  expect_the_old_host_to_end_without_a_claim();
}

TEST_F(ReplacedInAVacancy, AndTheThirdCopyIsGone) {
  restart_copy_2();
  // As a leader or candidate, copy 2 would show the old host that it has joined.
  group.filter = [](CopyId from, CopyId, const Message& message) {
    return from != 2 || !std::holds_alternative<VoteRequest>(message);
  };
  kill(0);
  ASSERT_TRUE(is_vacated());
  expect_the_old_host_to_end_without_a_claim();
}

TEST_F(Vacancies, NoPlaceIsVacantUntilTheFollowerHasClosedIt) {
  found();
  group.filter = [](CopyId, CopyId, const Message& message) {
    return !std::holds_alternative<Census>(message);
  };
  kill(2);
  group.run(5s);
  EXPECT_EQ(log(0).disk().ballot.places[2].stage, Place::Stage::closing);
}

TEST_F(Vacancies, ANewHolderCatchesUpAndCounts) {
  move_copy_2();
  ASSERT_TRUE(becomes_healthy());
  kill(0);
  EXPECT_TRUE(commits());
}

TEST_F(Vacancies, AnotherDiskMayBeLostWhileItDoes) {
  move_copy_2();
  ASSERT_TRUE(group.run_until([&] { return log(2).last() > 0; }));
  group.restart(1, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, ItFearsNoLossBesideAnotherDiskThatIsBeingRefilled) {
  lose_copy_2();
  group[0].name_holder(2, spare);
  group.run(20ms);
  group.filter = [](CopyId, CopyId to, const Message& message) {
    return to != 1 || !std::holds_alternative<Append>(message);
  };
  group.restart(1, Origin::empty, {});
  group.run(100ms);
  group.member(2).holder = spare;
  group.restart(2, Origin::empty, {});
  EXPECT_FALSE(group.run_until([&] { return role(2) == Role::halted; }, 1s)) << detail(2);
  group.filter = {};
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, ItsEmptyDiskDoesNotBearOutTheVacancyOnABackup) {
  found();
  kill(1);
  ASSERT_TRUE(is_vacated());
  const MemoryLog::Image backup = log(0).disk();
  group.start(1, Origin::restarted);
  ASSERT_TRUE(becomes_healthy());
  kill(2);
  ASSERT_TRUE(is_vacated());
  group.run(100ms);
  group.isolate(1);
  group.restart(2, Origin::empty, {});
  group.restart(0, Origin::restarted, backup);
  EXPECT_FALSE(commits());
  group.heal();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, TheFormerHolderIsNotHeardThoughItStartsAgain) {
  move_copy_2();
  ASSERT_TRUE(becomes_healthy());
  group.swap_process(2, frozen);
  group.restart(2);
  group.run(1s);
  EXPECT_EQ(role(2), Role::recovering);
  group.swap_process(2, frozen);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, ACopyThatIsEvictedStaysOutUntilAnotherIsNamed) {
  move_copy_2();
  ASSERT_TRUE(becomes_healthy());
  group[0].evict(2);
  group.run(1s);
  ASSERT_TRUE(group[0].status().vacancy());
  group[0].name_holder(2, {});
  group.swap_process(2, frozen);
  group.restart(2, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Vacancies, AFalseHolderIsForgottenThoughItAnsweredOnce) {
  found();
  Places rumour = log(0).ballot().places;
  rumour[2] = {naming_above(rumour[2].start, 1), Place::Stage::vacant, spare};
  group.swap_process(2, frozen);
  group.member(2).holder = spare;
  group.start(2, Origin::empty);
  group.restart(1);
  group[1].hear_of(rumour);
  group.run(20ms);
  group.swap_process(2, frozen);
  EXPECT_TRUE(group.run_until([&] { return role(1) != Role::recovering; }, 2s)) << detail(1);
}

TEST_F(Vacancies, AnEmptyDiskFindsTheNewHolder) {
  move_copy_2();
  ASSERT_TRUE(becomes_healthy());
  group.restart(1, Origin::empty, {});
  group.run(10ms);
  ASSERT_TRUE(becomes_healthy());
  EXPECT_EQ(log(1).disk().ballot.places[2].holder, spare);
}

TEST_F(Vacancies, ACopyThatIsEvictedAsItStartsDoesNotKeepClaimingAtTheFollower) {
  found();
  bool has_answered = false;
  group.filter = [&](CopyId from, CopyId to, const Message& message) {
    if (std::holds_alternative<Hello>(message) && to == 0) return !has_answered;
    has_answered |= from == 0 && std::holds_alternative<Report>(message);
    return true;
  };
  group.restart(2);
  group.run(35ms);
  const StartNumber last_claim = log(2).ballot().roster[2];
  ASSERT_EQ(log(1).ballot().roster[2], last_claim);
  EXPECT_TRUE(group.run_until(
      [&] {
        const Status status = group[0].status();
        if (status.can_spare(2)) group[0].evict(2);
        return status.vacancy().has_value();
      },
      1s));
  group.run(500ms);
  EXPECT_EQ(log(2).ballot().roster[2], last_claim);
  EXPECT_TRUE(group[0].status().vacancy());
}

}  // namespace
}  // namespace tw::replication
