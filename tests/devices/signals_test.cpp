// Signals that come at an awkward place or time.

#include "clients/fixture.hpp"

// Sanitizers have their own ways with the delivery of signals.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace tw::test {
namespace {

class Brakes : public BooksTest {
 protected:
  /// The brake never lapses.
  void run(const Arguments& wrapper = {}) {
    module_ = BRAKES_MODULE;
    create(1, R"(
ingress.lever = {}
federate.brake = { type = "Brake", pin = 0, command_period = "1h", deadline = "1h" }
connect = [{ from = "lever", to = "brake" }])");
    for (const std::string& file : files_) write(file, "");
    next_wrapper_ = {"--default-signal"};
    next_wrapper_.insert(next_wrapper_.end(), wrapper.begin(), wrapper.end());
    run_node(0);
  }

  Program& node() { return *nodes_[0]; }

  /// It does not wait for a receipt, since the node may end first.
  void order_so_that(const std::string& deed) {
    node().await_text("ready on");
    write(deed, "");
    write("order", "1\n");
    command({"publish", "lever", "--input=order", "--timeout=90s"});
  }

  std::vector<std::string> files_;  // They are there when the node starts.
};

// It would go on past a write that has failed, and its message would count as delivered.
TEST_F(Brakes, ADeliveryDoesNotGoOnAfterASignalThatEndsTheNode) {
  run();
  order_so_that("delivery.is_signalled");
  EXPECT_EQ(node().exit_code(), SIGXFSZ);
  EXPECT_THAT(node().out(), ::testing::Not(HasSubstr("delivered")));
}

TEST_F(Brakes, ANodeThatIsToldToLeaveLateInARestartStaysDown) {
  files_ = {"fail_safe.terminates"};
  run();
  order_so_that("delivery.crashes");
  EXPECT_EQ(node().exit_code(), 0);
}

TEST_F(Brakes, ANodeThatIsToldToLeaveInARestartStillStopsADeviceWhoseLockWasLost) {
  files_ = {"fail_safe.terminates"};
  run();
  order_so_that("delivery.crashes_with_lock");
  EXPECT_EQ(node().exit_code(), 0);
  EXPECT_THAT(node().out(), HasSubstr("stopped"));
}

TEST_F(Brakes, ANodeThatHasFailedToStartCanBeTerminated) {
  run();
  node().await_text("ready on");
  node().signal(SIGKILL);
  std::ignore = node().exit_code();
  write("cluster.toml", "nonsense");
  write("unload.terminates", "");
  next_wrapper_ = {"--default-signal", std::string{"LD_PRELOAD="} + BRAKES_MODULE};
  run_node(0);
  EXPECT_EQ(node().exit_code(), SIGTERM);
}

TEST_F(Brakes, TheFirstProcessOfAContainerHeedsASignalThatComesAsItStartsAgain) {
  // Preloaded, the module runs before any code of the node's.
  run({"unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc", "env",
       std::string{"LD_PRELOAD="} + BRAKES_MODULE});
  node().await_text("ready on");
  write("load.terminates", "");
  order_so_that("delivery.crashes");
  EXPECT_EQ(node().exit_code(), 0);
}

}  // namespace
}  // namespace tw::test

#endif
