// A backup that was started elsewhere has a history of its own, and may well have the highest term.

#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;
using Images = std::array<MemoryLog::Image, 3>;

Images disks_of(sim::Group& group) {
  return {group.member(0).log.disk(), group.member(1).log.disk(), group.member(2).log.disk()};
}

auto refuses(CopyId copy) {
  return testing::ContainsRegex(
      fmt::format("^no other disk knows the run .* of copy {}.*replace it.*--vouch", copy));
}

struct Forks : sim::Scenario {
  /// Copy 0's disk of another group, which has run more often and elected more leaders.
  static MemoryLog::Image tried_elsewhere() {
    sim::Group bench{{.seed = 2, .is_bench = true}};
    bench.start_all(Origin::created);
    for (int run = 0; run < 3; ++run) {
      bench.run(300ms);
      for (CopyId copy = 0; copy < 3; ++copy) bench.restart(copy);
    }
    bench.run(300ms);
    return bench.member(0).log.disk();
  }

  void expect_a_halt_that_a_replacement_ends() {
    group.run(1s);
    EXPECT_EQ(role(0), Role::halted);
    EXPECT_THAT(detail(0), refuses(0));
    group.restart(0, Origin::empty, {});
    EXPECT_TRUE(becomes_healthy());
    EXPECT_TRUE(commits());
  }

  void bring_back_two_old_disks() {
    found();
    const Images old = disks_of(group);
    for (CopyId copy = 0; copy < 3; ++copy) group.restart(copy);
    ASSERT_TRUE(commits());
    ASSERT_TRUE(becomes_healthy());
    group.proposals_per_step = 0;
    group.run(50ms);
    for (const CopyId copy : {1, 2}) group.restart(copy, Origin::restarted, old.at(copy));
  }
};

// The group's checker fails if anything committed is lost.
TEST_F(Forks, DoNotOutvoteTwoSoundDisks) {
  found();
  group.run(2s);
  group.restart(0, Origin::restarted, tried_elsewhere());
  group.restart(1);
  group.restart(2);
  expect_a_halt_that_a_replacement_ends();
}

TEST_F(Forks, DoNotShutOutTwoThatRun) {
  found();
  group.restart(0, Origin::restarted, tried_elsewhere());
  EXPECT_TRUE(commits());
  expect_a_halt_that_a_replacement_ends();
}

TEST_F(Forks, TwoOldDisksWaitForAVouchSinceTheyLookTheSame) {
  bring_back_two_old_disks();
  group.restart(0);
  group.run(1s);
  EXPECT_THAT(detail(1), refuses(0));
  group.proposals_per_step = 1;
  group.restart(0, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

/// Three disks of one stop, started on a bench. Returns copy 0's once it has the highest term.
MemoryLog::Image try_out(const Images& backups, std::span<const Origin> origins, std::uint32_t copies = 3,
                         std::size_t restarts = 0) {
  sim::Group bench{{.copies = copies, .seed = 2, .is_bench = true}};
  for (CopyId copy = 0; copy < origins.size(); ++copy) bench.restart(copy, origins[copy], backups.at(copy));
  for (; restarts > 0; --restarts) {
    bench.run(200ms);
    for (CopyId copy = 0; copy < origins.size(); ++copy) bench.restart(copy, origins[copy]);
  }
  bench.payload_bytes = 32;
  const auto works = [&] { return bench.run_until([&] { return bench.leader().has_value(); }); };
  for (int run = 0; run < 10 && works(); ++run) {
    bench.run(20ms);
    bench.isolate(bench.leader().value_or(0));
    bench.run(200ms);
    bench.heal();
    bench.run(100ms);
  }
  EXPECT_GT(end_of(bench.member(0).log).term, backups[0].ballot.term + 5);
  return bench.member(0).log.disk();
}

struct TriedBackups : sim::Scenario {
  explicit TriedBackups(std::uint32_t copies = 3) : Scenario({.copies = copies}) {
    found();
    backups = disks_of(group);
  }

  void restart_all(int times) {
    for (int time = 0; time < times; ++time) {
      for (CopyId copy = 0; copy < group.shape().copies; ++copy) group.restart(copy);
      ASSERT_TRUE(becomes_healthy());
      ASSERT_TRUE(commits());
    }
  }

  /// Restores copy 0 while the others restart.
  void expect_a_refusal(const MemoryLog::Image& disk) {
    for (CopyId copy = 1; copy < group.shape().copies; ++copy) group.restart(copy);
    group.restart(0, Origin::restarted, disk);
    group.run(1s);
    EXPECT_EQ(role(0), Role::halted);
    EXPECT_THAT(detail(0), refuses(0));
  }

  void expect_a_halt(const MemoryLog::Image& disk) {
    expect_a_refusal(disk);
    group.restart(0, Origin::empty, {});
    EXPECT_TRUE(becomes_healthy());
    EXPECT_TRUE(commits());
  }

  /// For a sound disk whose only witness is lost.
  void expect_a_wait_for_a_vouch(CopyId copy) {
    group.run(1s);
    EXPECT_THAT(detail(copy), refuses(copy));
    group.restart(copy, Origin::vouched);
    EXPECT_TRUE(becomes_healthy());
    EXPECT_TRUE(commits());
  }

  void expect_it_to_catch_up(const MemoryLog::Image& disk) {
    group.restart(0, Origin::restarted, disk);
    EXPECT_TRUE(becomes_healthy());
  }

  void restart_until_it_forgets(CopyId copy, std::size_t times = storage::starts_kept + 1) {
    for (; times > 0; --times) {
      group.restart(copy);
      ASSERT_TRUE(group.run_until([&] { return role(copy) == Role::follower; }));
    }
  }

  /// Copy 2 is away while the others are vouched for, and never hears of that.
  void run_two_on_a_vouch() {
    group.power_off(2);
    for (const CopyId copy : {0, 1}) group.restart(copy, Origin::vouched);
    ASSERT_TRUE(commits());
    group.run(100ms);
  }

  /// As an earlier release would have left it.
  static MemoryLog::Image without_starts(MemoryLog::Image disk) {
    disk.ballot = {disk.ballot.term, disk.ballot.voted_for, disk.ballot.incarnation};
    return disk;
  }

  void replace_both_others() {
    for (const CopyId copy : {1, 2}) {
      group.restart(copy, Origin::empty, {});
      group.run(100ms);
      ASSERT_TRUE(becomes_healthy());
    }
  }

  static constexpr std::array plainly{Origin::restarted, Origin::restarted, Origin::restarted};
  static constexpr std::array vouched{Origin::vouched, Origin::vouched, Origin::vouched};
  Images backups;
};

TEST_F(TriedBackups, AreNoticedThoughTheOthersHaveStartedMoreOften) {
  restart_all(3);
  expect_a_halt(try_out(backups, plainly));
}

TEST_F(TriedBackups, AreNoticedThoughBothOthersWereReplaced) {
  restart_all(1);
  replace_both_others();
  expect_a_halt(try_out(backups, plainly));
}

TEST_F(TriedBackups, AreNoticedThoughAllWereVouchedFor) {
  group.run(100ms);
  expect_a_halt(try_out(backups, vouched));
}

TEST_F(TriedBackups, AreNoticedThoughOnlyTwoWereTried) {
  restart_all(1);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, AreNoticedThoughTheThirdWasAwayThroughout) {
  group.isolate(2);
  for (const CopyId copy : {0, 1}) group.restart(copy, Origin::vouched);
  ASSERT_TRUE(commits());
  const MemoryLog::Image tried = try_out(backups, std::span{vouched}.first(2));
  group.restart(2);
  group.heal();
  expect_a_refusal(tried);
  group.restart(0, Origin::empty, {});
  expect_a_wait_for_a_vouch(1);
}

TEST_F(TriedBackups, AreNoticedByTwoThatRunThoughNoRealNodeHasRestarted) {
  group.restart(0, Origin::restarted, try_out(backups, std::span{vouched}.first(2)));
  group.run(1s);
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_TRUE(commits());
}

TEST_F(TriedBackups, AreNoticedThoughOnlyTwoWereTriedAndTheirNodeHasNotRestarted) {
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, AreNoticedHoweverOftenTwoWereTried) {
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2), 3, 16));
}

TEST_F(TriedBackups, AreNoticedThoughTheThirdWasAwaySinceTheBackup) {
  group.power_off(2);
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, AreNoticedThoughTheSecondOfTwoWasDownSinceTheBackup) {
  group.power_off(1);
  backups = disks_of(group);
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, AreRefusedOnceTheSecondOfTwoThatWereTriedCannotRemember) {
  restart_until_it_forgets(1);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, AreRefusedThoughTheirOwnStartsAreForgottenToo) {
  restart_until_it_forgets(1);
  restart_until_it_forgets(0);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)));
}

TEST_F(TriedBackups, OfAnEarlierReleaseAreNoticedOnceTheirNodeHasRunUnderThisOne) {
  group.run(100ms);
  expect_a_halt(without_starts(try_out(backups, plainly)));
}

TEST_F(TriedBackups, OrAtTheUpgradeItself) {
  restart_all(1);
  for (const CopyId copy : {1, 2}) group.restart(copy, Origin::restarted, without_starts(log(copy).disk()));
  expect_a_halt(without_starts(try_out(backups, plainly)));
}

TEST_F(TriedBackups, AnUpgradeKeepsALogThatIsBehindAndOneWithATail) {
  group.power_off(2);
  group.run(100ms);
  group.power_off(1);
  group.run(20ms);
  const Images disks = disks_of(group);
  group.on_refill = [](CopyId copy) { ADD_FAILURE() << "copy " << copy << " is set aside"; };
  for (CopyId copy = 0; copy < 3; ++copy)
    group.restart(copy, Origin::restarted, without_starts(disks.at(copy)));
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackups, OneThatIsBehindIsRefusedSinceItLooksLikeASoundDiskBesideTwoThatWereTried) {
  const MemoryLog::Image tried = try_out(backups, plainly);
  while (end_of(log(1)).term <= tried.ballot.term) restart_all(1);
  expect_a_halt(tried);
}

TEST_F(TriedBackups, OneWithNoEntryOfItsOwnIsRefilledOnceTheOthersHaveJoined) {
  group.proposals_per_step = 0;
  group.run(20ms);
  MemoryLog::Image tried = log(0).disk();
  ++tried.ballot.wrote_as;
  group.proposals_per_step = 1;
  restart_all(1);
  std::vector<CopyId> refilled;
  group.on_refill = [&](CopyId copy) { refilled.push_back(copy); };
  group.restart(0, Origin::restarted, tried);
  group.restart(1);
  group.member(1).disk_stuck = true;
  group.run(1s);
  EXPECT_THAT(refilled, testing::IsEmpty());
  group.member(1).disk_stuck = false;
  EXPECT_TRUE(becomes_healthy());
  EXPECT_THAT(refilled, testing::ElementsAre(0));
}

TEST_F(TriedBackups, AVouchThatNoOtherCopyHeardOfLeavesNoDoubt) {
  group.isolate(0);
  group.run(20ms);
  for (const CopyId copy : {1, 2}) group.power_off(copy);
  group.restart(0, Origin::vouched);
  group.run(200ms);
  group.heal();
  restart_all(1);
}

TEST_F(TriedBackups, OneOfAnEarlierReleaseThatWasNotTriedCatchesUp) {
  group.run(100ms);
  expect_it_to_catch_up(without_starts(backups[0]));
}

TEST_F(TriedBackups, ASoundDiskIsNotTakenForOneWhenItsPartnerInAVouchComesBackOld) {
  run_two_on_a_vouch();
  group.restart(1, Origin::restarted, backups[1]);
  group.restart(0);
  group.restart(2);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackups, AreRefilledByTwoThatRunThoughThoseCannotRemember) {
  restart_all(storage::starts_kept + 1);
  std::vector<CopyId> refilled;
  group.on_refill = [&](CopyId copy) { refilled.push_back(copy); };
  const MemoryLog::Image tried = try_out(backups, plainly);
  group.restart(0, Origin::restarted, tried);
  EXPECT_TRUE(becomes_healthy());
  EXPECT_THAT(refilled, testing::ElementsAre(0));
  for (const CopyId copy : {1, 2}) group.restart(copy);
  group.restart(0, Origin::restarted, tried);
  EXPECT_TRUE(becomes_healthy());
  EXPECT_THAT(refilled, testing::ElementsAre(0, 0));
}

TEST_F(TriedBackups, MisleadNoCopyThatHasClaimedItsStart) {
  restart_all(1);
  const MemoryLog::Image tried = try_out(backups, plainly);
  const StartNumber before = log(1).ballot().roster[1];
  group.restart(1);
  ASSERT_TRUE(group.run_until([&] { return log(1).ballot().roster[1] != before; }));
  group.restart(0, Origin::restarted, tried);
  group.run(1s);
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_THAT(detail(1), refuses(0));
  group.restart(0, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackups, OneThatWasNotTriedCatchesUpThoughBothOthersWereReplaced) {
  restart_all(2);
  replace_both_others();
  expect_it_to_catch_up(backups[0]);
}

TEST_F(TriedBackups, AndThoughItsOwnDiskWasReplacedAndItsLastEntryIsTrimmed) {
  group.restart(2, Origin::empty, {});
  group.run(100ms);
  restart_all(1);
  group.needed_entries = 10;
  kill(2);
  ASSERT_TRUE(group.run_until([&] { return group[0].status().vacancy().has_value(); }));
  ASSERT_GT(std::min(log(0).first(), log(1).first()), backups[2].last());
  group.restart(2, Origin::restarted, backups[2]);
  EXPECT_TRUE(becomes_healthy()) << detail(2);
}

/// Copy 2's backup has never run, but no other disk remembers its writer or holds its last entry.
struct ForgottenBackups : TriedBackups {
  void expect_refills() {
    group.needed_entries = 10;
    for (const bool do_all_restart : {false, true}) {
      kill(2);
      group.run(do_all_restart ? 0s : 4s);
      for (CopyId copy = 0; do_all_restart && copy < 2; ++copy) group.restart(copy);
      group.restart(2, Origin::restarted, backups[2]);
      ASSERT_TRUE(becomes_healthy()) << detail(2);
    }
  }
};

TEST_F(ForgottenBackups, AreRefilledAfterManyStarts) {
  restart_all(storage::starts_kept + 1);
  expect_refills();
}

TEST_F(ForgottenBackups, AndAfterAReplacementThatTookOverNoStarts) {
  group.restart(2, Origin::empty, {});
  group.run(100ms);
  MemoryLog::Image replacement = log(2).disk();
  replacement.ballot.starts[2] = {replacement.ballot.wrote_as};
  group.restart(2, Origin::restarted, replacement);
  for (const CopyId copy : {0, 1}) {
    MemoryLog::Image disk = log(copy).disk();
    disk.ballot.starts[2] = replacement.ballot.starts[2];
    group.restart(copy, Origin::restarted, disk);
  }
  ASSERT_TRUE(becomes_healthy());
  expect_refills();
}

TEST_F(TriedBackups, AndWhileEitherOtherRemembers) {
  for (std::size_t time = 0; time <= storage::starts_kept; ++time) {
    group.restart(1);
    ASSERT_TRUE(group.run_until([&] { return role(1) == Role::follower; }));
  }
  restart_all(1);
  expect_it_to_catch_up(backups[0]);
}

TEST_F(TriedBackups, ThoseTakenNodeByNodeGoOn) {
  group.proposals_per_step = 0;
  for (CopyId copy = 0; copy < 3; ++copy) {
    group.run(50ms);
    backups.at(copy) = log(copy).disk();
    if (copy == 2) break;
    group.restart(copy);
    group.run(300ms);
  }
  for (CopyId copy = 0; copy < 3; ++copy) group.restart(copy, Origin::restarted, backups.at(copy));
  group.proposals_per_step = 1;
  EXPECT_TRUE(becomes_healthy());
}

/// Two disks from one bench witness each other, and have the higher term.
struct TwinBackups : TriedBackups {
  void put_them_back() {
    restart_all(1);
    put_snapshots_back();
  }
  /// No real copy need have restarted since they were taken.
  void put_snapshots_back() {
    ASSERT_TRUE(commits());
    group.proposals_per_step = 0;
    group.run(20ms);
    sim::Group bench{{.seed = 2, .is_bench = true}};
    for (CopyId copy = 0; copy < 3; ++copy)
      bench.member(copy).log = MemoryLog{are_duplicates ? backups.at(copy).duplicate() : backups.at(copy)};
    for (int run = 0; run < 8; ++run) {
      for (CopyId copy = 0; copy < 3; ++copy) bench.restart(copy);
      bench.run(300ms);
    }
    bench.power_off(0);
    bench.run(tried_without_copy_0);
    group.on_refill = [](CopyId copy) { ADD_FAILURE() << "copy " << copy << " is set aside"; };
    for (const CopyId copy : {1, 2}) {
      group.member(copy).is_from_bench = true;
      group.restart(copy, Origin::restarted, bench.member(copy).log.disk());
    }
  }
  void expect_a_wait() {
    EXPECT_FALSE(group.run_until([&] { return role(1) == Role::follower || role(2) == Role::follower; }, 1s));
  }
  void replace_them() {
    EXPECT_THAT(detail(1), refuses(1));
    EXPECT_EQ(role(2), Role::halted);
    for (const CopyId copy : {1, 2}) group.restart(copy, Origin::empty, {});
  }
  /// The two have given up its place, and go on. They get no leader here, or the checker would object.
  void expect_a_vouch_to_keep_the_sound_log() {
    tried_without_copy_0 = 4s;
    put_snapshots_back();
    group.power_off(0);
    group.filter = [](CopyId, CopyId, const Message& message) {
      return !std::holds_alternative<VoteRequest>(message);
    };
    ASSERT_TRUE(group.run_until([&] { return role(1) != Role::recovering && role(2) != Role::recovering; }));
    group.restart(0, Origin::vouched);
    group.run(1s);
    ASSERT_THAT(detail(0), refuses(0));
    for (const CopyId copy : {1, 2}) group.restart(copy, Origin::empty, {});
    group.filter = {};
    EXPECT_TRUE(becomes_healthy());
  }

  Duration tried_without_copy_0{};
  bool are_duplicates = false;  // Otherwise they are snapshots of whole disks.
};

TEST_F(TwinBackups, ThatAreDuplicatesWaitForTheCopyWhosePlaceTheyGaveUp) {
  tried_without_copy_0 = 4s;
  are_duplicates = true;
  put_them_back();
  group.power_off(0);
  expect_a_wait();
  group.restart(0);
  expect_a_wait();
  group.restart(0, Origin::vouched);
  expect_a_wait();
  replace_them();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TwinBackups, ThatAreSnapshotsOfWholeDisksWaitIfTheCopyWhosePlaceTheyGaveUpAnswers) {
  tried_without_copy_0 = 4s;
  put_them_back();
  group.power_off(0);
  group.run(200ms);
  group.restart(0);
  expect_a_wait();
  group.restart(0, Origin::vouched);
  expect_a_wait();
  replace_them();
  EXPECT_TRUE(becomes_healthy());
}

// The limit that docs/faults.md states under "What is not survived".
TEST_F(TwinBackups, ThatAreSnapshotsOfWholeDisksGoOnIfThatCopyIsSilent) {
  tried_without_copy_0 = 4s;
  put_them_back();
  group.power_off(0);
  EXPECT_THAT([&] { commits(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("without committed entry")));
}

class MovedFolders : public sim::Scenario {
 protected:
  void move(CopyId copy) { group.restart(copy, Origin::restarted, log(copy).disk().duplicate()); }
  void restart_both_in_a_vacancy() {
    ASSERT_TRUE(becomes_healthy());
    kill(0);
    group.run(5s);
    for (const CopyId copy : {1, 2}) group.restart(copy);
  }
};

TEST_F(MovedFolders, ThatEachJoinedAnOriginalGoOnInAVacancy) {
  found();
  for (CopyId copy = 0; copy < 3; ++copy) {
    move(copy);
    ASSERT_TRUE(commits());
    ASSERT_TRUE(becomes_healthy());
  }
  restart_both_in_a_vacancy();
  EXPECT_TRUE(commits());
}

TEST_F(MovedFolders, ThatAllMovedAtOnceNeedAVouchToGoOnInAVacancy) {
  found();
  for (CopyId copy = 0; copy < 3; ++copy) move(copy);
  ASSERT_TRUE(commits());
  restart_both_in_a_vacancy();
  EXPECT_FALSE(commits());
  EXPECT_THAT(detail(1), testing::HasSubstr("vouch"));
  group.restart(1, Origin::vouched);
  EXPECT_TRUE(commits());
}

TEST_F(TwinBackups, AreNoticedThoughTheyKnowTheRunThatWroteTheSoundLog) {
  put_snapshots_back();
  expect_a_wait();
  group.restart(0);
  expect_a_wait();
  EXPECT_THAT(detail(0), refuses(0));
  group.restart(0, Origin::vouched);
  expect_a_wait();
  replace_them();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TwinBackups, ThatGaveUpTheThirdPlaceOverwriteNoVouchedLog) {
  restart_all(1);
  expect_a_vouch_to_keep_the_sound_log();
}

TEST_F(TwinBackups, NorOneThatHasStartedMoreOftenThanThey) {
  restart_all(12);
  expect_a_vouch_to_keep_the_sound_log();
}

TEST_F(TwinBackups, DoNotMakeTheSoundDiskGiveUpItsLog) {
  put_them_back();
  group.restart(0);
  expect_a_wait();
  EXPECT_THAT(detail(0), refuses(0));
}

TEST_F(TwinBackups, AreRefusedOnceItIsVouchedFor) {
  put_them_back();
  group.restart(0, Origin::vouched);
  expect_a_wait();
  replace_them();
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TwinBackups, AreRefusedWhileItRuns) {
  put_them_back();
  expect_a_wait();
  replace_them();
  group.restart(0, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

struct TriedBackupsOfTwo : TriedBackups {
  TriedBackupsOfTwo() : TriedBackups(2) {}
  MemoryLog::Image tried() { return try_out(backups, std::span{plainly}.first(2), 2); }
};

TEST_F(TriedBackupsOfTwo, AreNoticed) {
  restart_all(2);
  expect_a_halt(tried());
}

TEST_F(TriedBackupsOfTwo, AreNoticedThoughTheirNodeHasNotRestarted) {
  group.run(100ms);
  expect_a_halt(tried());
}

TEST_F(TriedBackupsOfTwo, ASoundDiskLooksLikeOneBesideABackupFromBeforeItsLastStart) {
  ASSERT_TRUE(becomes_leader(0));
  group.isolate(0);
  group.run(20ms);
  const MemoryLog::Image with_a_tail = log(0).disk();
  ASSERT_GT(with_a_tail.last(), log(1).last());
  group.restart(0, Origin::empty, {});
  group.restart(1);
  group.heal();
  ASSERT_TRUE(commits());
  group.restart(1);
  group.restart(0, Origin::restarted, with_a_tail);
  expect_a_wait_for_a_vouch(1);
}

TEST_F(TriedBackupsOfTwo, DoNotShutOutOneThatRuns) {
  group.restart(0, Origin::restarted, tried());
  group.run(1s);
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_FALSE(group[1].status().superseded);
}

TEST_F(TriedBackupsOfTwo, ADeadProcessesLateMarkIsNoSignOfAFork) {
  const StartNumber dead = log(1).ballot().roster[1];
  restart_all(1);
  group.restart(0, Origin::restarted, backups[0]);
  Bytes late;
  write_message(late, Vouched{.mark = dead + 1, .start = dead});
  group[0].receive(1, late, group.now());
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackupsOfTwo, OneThatWasNotTriedCatchesUp) {
  restart_all(2);
  expect_it_to_catch_up(backups[0]);
}

}  // namespace
}  // namespace tw::replication
