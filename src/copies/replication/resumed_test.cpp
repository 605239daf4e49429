// A machine that goes back to a snapshot of its memory and its disk makes no new start.

#include "replication/sim/scenario.hpp"

namespace tw::replication {
namespace {

class ResumedMachine : public sim::Scenario {
 protected:
  /// Copy 1 helps to commit entries that copy 2 lacks. A twin with the same seed gives its earlier self.
  void commit_without_the_third(bool goes_back) {
    found();
    // A process sends through the group that started it, so the twin takes this one's address.
    sim::Group::Process snapshot;
    group.swap_process(1, snapshot);
    std::destroy_at(&group);
    std::construct_at(&group);
    found();
    group.isolate(2);
    ASSERT_TRUE(commits());
    if (goes_back) group.swap_process(1, snapshot);
  }
};

TEST_F(ResumedMachine, IsRefilledByALeaderThatLives) {
  commit_without_the_third(true);
  group.heal();
  EXPECT_TRUE(commits());
  group.proposals_per_step = 0;
  EXPECT_TRUE(group.run_until([&] { return group.safe_disks() == 3; })) << detail(1);
}

TEST_F(ResumedMachine, ThatDoesNotGoBackKeepsWhatADeadLeaderCommitted) {
  commit_without_the_third(false);
  kill(0);
  group.heal();
  EXPECT_TRUE(commits());
}

TEST_F(ResumedMachine, ThatIsToldAndStartsAgainWaitsForTheDeadLeader) {
  commit_without_the_third(true);
  kill(0);
  group.restart(1);
  group.heal();
  EXPECT_FALSE(commits());
  group.restart(0);
  EXPECT_TRUE(commits());
}

// The limit that docs/faults.md states under "What is not survived".
TEST_F(ResumedMachine, ThatGetsNoSignalLosesWhatADeadLeaderCommitted) {
  commit_without_the_third(true);
  kill(0);
  group.heal();
  EXPECT_THAT([&] { commits(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("without committed entry")));
}

}  // namespace
}  // namespace tw::replication
