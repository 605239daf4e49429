// Two processes of one copy: a host that was given up and replaced, and comes back.

#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

struct Rivals : sim::Scenario {
  /// Freezes copy 2's host, and starts the copy elsewhere.
  void replace(Origin origin = Origin::empty, MemoryLog::Image disk = {}) {
    swap_hosts();
    group.restart(2, origin, std::move(disk));
  }
  void swap_hosts() { group.swap_process(2, frozen); }

  /// The frozen host thaws, with only that other copy in reach.
  void expect_no_commit_with_the_old_host(CopyId other) {
    swap_hosts();
    group.isolate(1 - other);
    EXPECT_FALSE(commits());
    EXPECT_TRUE(group[2].status().superseded);
    EXPECT_FALSE(group[2].status().by_earlier);
    swap_hosts();
    group.heal();
    EXPECT_TRUE(becomes_healthy());
  }

  sim::Group::Process frozen;
};

TEST_F(Rivals, AReplacedHostCountsNoMore) {
  found();
  replace();
  group.run(300ms);
  ASSERT_EQ(role(2), Role::follower);
  expect_no_commit_with_the_old_host(0);
}

TEST_F(Rivals, NorOneWhoseBackupWasStartedElsewhere) {
  found();
  replace(Origin::restarted, log(2).disk());
  group.run(300ms);
  ASSERT_EQ(role(2), Role::follower);
  expect_no_commit_with_the_old_host(1);
}

TEST_F(Rivals, ACopyThatIsReplacedLaterLearnsWhichIsRight) {
  found();
  replace();
  group.run(300ms);
  group.restart(1, Origin::empty, {});
  group.run(300ms);
  ASSERT_EQ(role(1), Role::follower);
  expect_no_commit_with_the_old_host(1);
}

TEST_F(Rivals, AReplacementCountsOnlyOnceBothOthersHaveStoredItsClaim) {
  found();
  group.member(1).disk_stuck = true;
  replace();
  group.run(500ms);
  EXPECT_EQ(role(2), Role::recovering);
  EXPECT_EQ(detail(2), "waiting to hear from copy 1");
  group.member(1).disk_stuck = false;
  group.run(300ms);
  ASSERT_EQ(role(2), Role::follower);
  group.restart(1, Origin::vouched);
  expect_no_commit_with_the_old_host(1);
}

TEST_F(Rivals, OneThatIsOutbidByAnEarlierProcessKnowsIt) {
  found();
  group.isolate(2);
  group.restart(2);
  group.run(20ms);
  replace();
  group.heal();
  group.run(300ms);
  ASSERT_EQ(role(2), Role::follower);
  for (int turn = 0; turn < 2; ++turn) {
    swap_hosts();
    group.run(300ms);
  }
  EXPECT_TRUE(group[2].status().superseded);
  EXPECT_TRUE(group[2].status().by_earlier);
}

TEST_F(Rivals, TheLateClaimOfADeadProcessShutsNobodyOut) {
  found();
  Hello late;
  group.filter = [&](CopyId, CopyId to, const Message& message) {
    const auto* hello = std::get_if<Hello>(&message);
    if (hello == nullptr || hello->claim == 0) return true;
    if (to == 0) late = *hello;
    return false;
  };
  group.restart(2, Origin::empty, {});
  group.run(50ms);
  group.filter = {};
  group.restart(2, Origin::empty, {});
  group.run(300ms);
  late.claim |= 0xFFFF'FFFFU;
  Bytes bytes;
  write_message(bytes, late);
  group[0].receive(2, bytes, group.now());
  group.run(300ms);
  EXPECT_EQ(group[0].status().current_copies, 3U);
}

/// Two hosts take turns as copy 2, while any process restarts and any copy is cut off.
void walk_with_two_hosts(std::uint64_t seed) {
  sim::Group group{{.seed = seed}};
  group.weather = {.most_delay = 2ms, .loss = 0.02, .straying = 0.01};
  const auto is_healthy = [&] {
    return group.leader() && group[*group.leader()].status().current_copies == 3;
  };
  group.start_all(Origin::created);
  ASSERT_TRUE(group.run_until(is_healthy));
  std::mt19937_64 random{seed};
  sim::Group::Process other;
  const MemoryLog::Image backup = group.member(2).log.disk();
  group.swap_process(2, other);
  group.restart(2, seed % 2 == 0 ? Origin::empty : Origin::restarted,
                seed % 2 == 0 ? MemoryLog::Image{} : backup);
  for (int move = 0; move < 40; ++move) {
    const auto copy = static_cast<CopyId>(random() % 3);
    switch (random() % 6) {
      case 0:
        group.restart(copy, group.member(copy).log.ballot().term == 0 ? Origin::empty : Origin::restarted);
        break;
      case 1:
        group.isolate(copy);
        break;
      case 2:
      case 3:
        group.heal();
        break;
      default:
        group.swap_process(2, other);
    }
    group.run(std::array<Duration, 4>{1ms, 5ms, 20ms, 150ms}.at(random() % 4));
  }
  group.heal();
  group.run(1s);
  if (group[2].status().superseded) group.restart(2);
  EXPECT_TRUE(group.run_until(is_healthy));
}

// The group's checker fails any in which something committed is lost.
TEST(RandomRivals, NeverMakeTwoMajorities) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(walk_with_two_hosts(seed));
  }
}

}  // namespace
}  // namespace tw::replication
