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

}  // namespace
}  // namespace tw::replication
