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

}  // namespace
}  // namespace tw::replication
