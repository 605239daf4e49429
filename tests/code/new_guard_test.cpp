// New code for drives, which a rolling restart brings, and for the guards that command them.

#include "clients/fixture.hpp"
#include "folder/modules.hpp"

namespace tw::test {
namespace {

constexpr std::string_view federation = R"(
module = "crane.py"
federate.guard = { type = "Guard", count = 2 }
federate.drive = { type = "Drive", count = 2, pin = "node0", deadline = "1s", command_period = "100ms" }
connect = [{ from = "guard.command", to = "drive.command" }]
)";

constexpr std::string_view crane = R"(
import time

import tagwarden as tw

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    command = tw.Output(int)

    @tw.on(tick, writes=[command])
    def decide(self):
        if self.index != {}:
            self.command.set(1)

class Drive(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def apply(self, command):
        assert self.index != {}

    def fail_safe(self):
        assert self.index != {}

    def open(self):
        if self.index == {}:
            time.sleep(2)  # So its start is a lapse.
)";

/// The drive that has each.
struct Flaws {
  int starved = -1;
  int failing = -1;
  int unsafe = -1;
  int slow_to_open = -1;
};

class NewGuard : public BooksTest {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "Python is not built with sanitizers";
#endif
    BooksTest::SetUp();
  }

  void put(Flaws flaws) const {
    write("crane.py", fmt::format(crane, flaws.starved, flaws.failing, flaws.unsafe, flaws.slow_to_open));
  }

  void start_with(Flaws flaws) {
    write_cluster(3);
    write("books.toml",
          fmt::format("{}budget.move = {{ federates = 'drive', within = '1s' }}\n", federation));
    put(flaws);
    ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(3);
    run_all();
  }

  void await_failing_drive() {
    for (int looks = 0; looks < 600; ++looks) {
      Program& status = command({"status"});
      if (status.exit_code() == 2 && status.out().find("failing on the same") != std::string::npos) return;
      std::this_thread::sleep_for(std::chrono::milliseconds{200});
    }
    FAIL() << "no drive is overdue";
  }

  std::string apply_and_restart(int exit_code, const std::string& wait) {
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(applying.exit_code(), 0) << applying.out();
    Program& restarting = command({"restart", "--allow-outage", "--wait=" + wait});
    EXPECT_EQ(restarting.exit_code(), exit_code) << restarting.out();
    return restarting.out();
  }
};

TEST_F(NewGuard, OneThatStarvesADriveFailsItsTrialAndItsFixDoesNot) {
  start_with({});
  await_health();
  put({.starved = 1});
  Program& applying = command({"apply", "books.toml", "--trial=3s"});
  EXPECT_EQ(applying.exit_code(), 2);
  EXPECT_THAT(applying.out(), HasSubstr("no command"));
  put({});
  apply_and_restart(0, "90s");
  await_health();
}

TEST_F(NewGuard, ADriveMovesOnlyByARestartAndToTheConfirmedCode) {
  start_with({.failing = 0});
  await_failing_drive();
  put({});
  const auto opened_with = [&] {
    return folder::load_module_list(folder_ / "tagwarden-data/node0")->devices;
  };
  const std::vector<TypeCode> first = opened_with();
  ASSERT_EQ(command({"restart", "--allow-outage", "--node=node0", "--trial=0s"}).exit_code(), 0);
  ASSERT_EQ(command({"apply", "books.toml", "--trial=0s"}).exit_code(), 0);
  kill_node(0);
  run_node(0);
  await_failing_drive();
  EXPECT_EQ(opened_with(), first);

  put({.failing = 1});
  ASSERT_EQ(command({"restart", "--allow-outage", "--node=node0"}).exit_code(), 0);
  await_health();
  kill_node(0);
  run_node(0);
  await_health();
  EXPECT_NE(opened_with(), first);
}

TEST_F(NewGuard, ADriveThatFailedBeforeMayNotLoseItsFailSafe) {
  start_with({.failing = 0});
  await_failing_drive();
  put({.failing = 0, .unsafe = 0});
  EXPECT_THAT(apply_and_restart(2, "20s"), HasSubstr("the fail-safe of drive[0] failed"));
}

TEST_F(NewGuard, AFailSafeThatHasFailedStopsTheRestartThoughFreshCommandsFollow) {
  start_with({});
  await_health();
  put({.unsafe = 0, .slow_to_open = 0});
  EXPECT_THAT(apply_and_restart(2, "20s"), HasSubstr("the fail-safe of drive[0] failed"));
  await_health();
  put({});
  apply_and_restart(0, "90s");
}

TEST_F(NewGuard, ADriveThatIsCuredExcusesNoOtherThatIsStarved) {
  start_with({.failing = 0});
  await_failing_drive();
  put({.starved = 1});
  Program& applying = command({"apply", "books.toml", "--trial=5s"});
  EXPECT_EQ(applying.exit_code(), 2);
  EXPECT_THAT(applying.out(), HasSubstr("no command"));
}

}  // namespace
}  // namespace tw::test
