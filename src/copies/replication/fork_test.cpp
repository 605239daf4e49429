// A backup that was started elsewhere has a history of its own, and may well have the highest term.

#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Disks = std::array<MemoryLog::Image, 3>;

Disks disks_of(sim::Group& group) {
  return {group.member(0).log.disk(), group.member(1).log.disk(), group.member(2).log.disk()};
}

struct Forks : sim::Scenario {
  /// Copy 0's disk of another group, which has run more often and elected more leaders.
  static MemoryLog::Image tried_elsewhere() {
    sim::Group bench{{.seed = 2}};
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
    EXPECT_THAT(detail(0), HasSubstr("the disk of copy 0 knows of starts that the other two never made"));
    group.restart(0, Origin::empty, {});
    EXPECT_TRUE(becomes_healthy());
    EXPECT_TRUE(commits());
  }

  void bring_back_two_old_disks() {
    found();
    const Disks old = disks_of(group);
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
  EXPECT_THAT(detail(1), HasSubstr("vouch"));
  group.proposals_per_step = 1;
  group.restart(0, Origin::vouched);
  EXPECT_TRUE(becomes_healthy());
}

/// Three disks of one stop, started on a bench. Returns copy 0's once it has the highest term.
MemoryLog::Image try_out(const Disks& backups, std::span<const Origin> origins, std::uint32_t copies = 3,
                         std::size_t restarts = 0) {
  sim::Group bench{{.copies = copies, .seed = 2}};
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
  void expect_a_halt(const MemoryLog::Image& disk, const std::string& reason) {
    for (CopyId copy = 1; copy < group.shape().copies; ++copy) group.restart(copy);
    group.restart(0, Origin::restarted, disk);
    group.run(1s);
    EXPECT_EQ(role(0), Role::halted);
    EXPECT_THAT(detail(0), HasSubstr(reason));
    group.restart(0, Origin::empty, {});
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

  /// As a node does before it exits.
  void save_commit(CopyId copy) {
    group[copy].save_commit();
    ASSERT_TRUE(group.run_until([&] { return log(copy).settled(); }));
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
  Disks backups;
};

TEST_F(TriedBackups, AreNoticedThoughTheOthersHaveStartedMoreOften) {
  restart_all(3);
  expect_a_halt(try_out(backups, plainly), "never made");
}

TEST_F(TriedBackups, AreNoticedThoughBothOthersWereReplaced) {
  restart_all(1);
  replace_both_others();
  expect_a_halt(try_out(backups, plainly), "never made");
}

TEST_F(TriedBackups, AreNoticedThoughAllWereVouchedFor) {
  group.run(100ms);
  expect_a_halt(try_out(backups, vouched), "never made");
}

TEST_F(TriedBackups, AreNoticedThoughOnlyTwoWereTried) {
  restart_all(1);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "copy 0 and copy 1 have different histories");
}

TEST_F(TriedBackups, AreNoticedThoughTheThirdWasAwayThroughout) {
  group.isolate(2);
  for (const CopyId copy : {0, 1}) group.restart(copy, Origin::vouched);
  ASSERT_TRUE(commits());
  const MemoryLog::Image tried = try_out(backups, std::span{vouched}.first(2));
  group.restart(2);
  group.heal();
  expect_a_halt(tried, "copy 0 and copy 1 have different histories");
}

TEST_F(TriedBackups, AreNoticedByTwoThatRunThoughNoRealNodeHasRestarted) {
  group.restart(0, Origin::restarted, try_out(backups, std::span{vouched}.first(2)));
  group.run(1s);
  EXPECT_EQ(role(0), Role::halted);
  EXPECT_TRUE(commits());
}

TEST_F(TriedBackups, AreNoticedThoughOnlyTwoWereTriedAndTheirNodeHasNotRestarted) {
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "has run beside another disk of copy 1");
}

TEST_F(TriedBackups, AreNoticedHoweverOftenTwoWereTried) {
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2), 3, 2 * storage::vouches_kept),
                "has run beside");
}

TEST_F(TriedBackups, AreNoticedThoughTheThirdWasAwaySinceTheBackup) {
  group.power_off(2);
  group.run(100ms);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "has run beside");
}

TEST_F(TriedBackups, AreNoticedThoughTheSecondOfTwoWasDownSinceTheBackup) {
  group.power_off(1);
  backups = disks_of(group);
  group.run(100ms);
  save_commit(2);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "copy 0 and copy 2 have different histories");
}

TEST_F(TriedBackups, AreRefusedOnceTheSecondOfTwoThatWereTriedCannotRemember) {
  restart_until_it_forgets(1);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "too old to tell");
}

TEST_F(TriedBackups, AreRefusedThoughTheirOwnStartsAreForgottenToo) {
  restart_until_it_forgets(1);
  restart_until_it_forgets(0);
  expect_a_halt(try_out(backups, std::span{vouched}.first(2)), "too old to tell");
}

TEST_F(TriedBackups, OfAnEarlierReleaseAreNoticedOnceTheirNodeHasRunUnderThisOne) {
  group.run(100ms);
  expect_a_halt(without_starts(try_out(backups, plainly)), "from before the upgrade");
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

TEST_F(TriedBackups, NorOnceThatPartnerHasTakenEntriesWithoutHearingTheThird) {
  run_two_on_a_vouch();
  const Index end = log(1).last();
  group.restart(2, Origin::vouched);
  group.filter = [](CopyId, CopyId to, const Message& message) {
    return to != 2 || !(std::holds_alternative<Vouched>(message) || std::holds_alternative<Hello>(message));
  };
  group.restart(1, Origin::restarted, backups[1]);
  ASSERT_TRUE(group.run_until([&] { return log(1).synced() > end; }));
  for (CopyId copy = 0; copy < 3; ++copy) group.power_off(copy);
  group.run(50ms);
  group.filter = {};
  group.start_all(Origin::restarted);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackups, AreRefusedOnceTheOthersCannotRemember) {
  restart_all(storage::starts_kept + 1);
  expect_a_halt(try_out(backups, plainly), "too old to tell");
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
  EXPECT_THAT(detail(1), HasSubstr("never made"));
  group.restart(0, Origin::empty, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(TriedBackups, OneThatWasNotTriedCatchesUpThoughBothOthersWereReplaced) {
  restart_all(2);
  replace_both_others();
  expect_it_to_catch_up(backups[0]);
}

TEST_F(TriedBackups, AndWhileEitherOtherRemembers) {
  for (std::size_t time = 0; time <= storage::starts_kept; ++time) {
    group.restart(1);
    ASSERT_TRUE(group.run_until([&] { return role(1) == Role::follower; }));
  }
  restart_all(1);
  expect_it_to_catch_up(backups[0]);
}

TEST_F(TriedBackups, ThoseTakenNodeByNodeGoOnWithAVouchForTheLast) {
  group.proposals_per_step = 0;
  for (CopyId copy = 0; copy < 3; ++copy) {
    group.run(50ms);
    backups.at(copy) = log(copy).disk();
    if (copy == 2) break;
    group.restart(copy);
    group.run(300ms);
  }
  for (CopyId copy = 0; copy < 3; ++copy) group.restart(copy, Origin::restarted, backups.at(copy));
  group.run(1s);
  EXPECT_THAT(detail(0), HasSubstr("the disk of copy 2 knows of starts that the other two never made"));
  group.restart(2, Origin::vouched);
  group.proposals_per_step = 1;
  EXPECT_TRUE(becomes_healthy());
}

struct TriedBackupsOfTwo : TriedBackups {
  TriedBackupsOfTwo() : TriedBackups(2) {}
  MemoryLog::Image tried() { return try_out(backups, std::span{plainly}.first(2), 2); }
};

TEST_F(TriedBackupsOfTwo, AreNoticed) {
  restart_all(2);
  expect_a_halt(tried(), "different histories");
}

TEST_F(TriedBackupsOfTwo, AreNoticedThoughTheirNodeHasNotRestarted) {
  group.run(100ms);
  save_commit(1);
  expect_a_halt(tried(), "different histories");
}

TEST_F(TriedBackupsOfTwo, AlsoAfterAPowerCutOnceAMinuteHasPassed) {
  group.run(100ms);
  group.proposals_per_step = 0;
  group.run(61s);
  group.proposals_per_step = 1;
  expect_a_halt(tried(), "different histories");
}

TEST_F(TriedBackupsOfTwo, ASoundDiskIsNotTakenForOneWhenALeadersTailComesBack) {
  ASSERT_TRUE(becomes_leader(0));
  group.isolate(0);
  group.run(20ms);
  save_commit(0);
  const MemoryLog::Image with_a_tail = log(0).disk();
  ASSERT_GT(with_a_tail.last(), log(1).last());
  group.restart(0, Origin::empty, {});
  group.restart(1);
  group.heal();
  ASSERT_TRUE(commits());
  save_commit(1);
  group.restart(1);
  expect_it_to_catch_up(with_a_tail);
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
