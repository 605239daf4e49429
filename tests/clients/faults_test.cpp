#include <atomic>
#include <future>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

/// Charges flow in and balances out, through whatever a test does to the nodes.
class UnderLoad : public BooksTest {
 protected:
  void begin(std::uint32_t nodes) {
    launch(nodes);
    Client client = connect();
    subscription_ = client.subscribe<Balance>({.ports = {"ledger.balance"}});
    publisher_ = client.publisher({.session = "load", .window_bytes = 100'000});
    load_ = std::async(std::launch::async, [this, gate = publisher_->port<Charge>("gate")] {
      while (!finished_) {
        for (int burst = 0; burst < 20; ++burst) publisher_->publish(gate, {++sent_});
        std::this_thread::sleep_for(1ms);
      }
      publisher_->flush();
    });
    expect_flow();
  }

  ~UnderLoad() override { finished_ = true; }

  /// Reads well past all that has been sent so far.
  void expect_flow() { read_through(sent_ + 1000); }

  void finish() {
    finished_ = true;
    load_.get();
    // A last charge shows that no duplicate was still on its way.
    publisher_->publish(publisher_->port<Charge>("gate"), {++sent_});
    read_through(sent_);
  }

 private:
  void read_through(std::int64_t last) {
    if (!HasFatalFailure()) expect_balances(*subscription_, read_ + 1, last);
    read_ = last;
  }

  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<Publisher> publisher_;
  std::atomic<bool> finished_ = false;
  std::atomic<std::int64_t> sent_ = 0;
  std::int64_t read_ = 0;
  std::future<void> load_;
};

TEST_F(UnderLoad, AnOnlyCopyIsKilledAndRestarted) {
  begin(1);
  for (int round = 0; round < 3; ++round) {
    kill_node(0);
    run_node(0);
    expect_flow();
  }
  finish();
}

TEST_F(UnderLoad, EachOfThreeNodesIsKilledInTurn) {
  begin(3);
  for (NodeId node = 0; node < 3; ++node) {
    kill_node(node);
    expect_flow();
    run_node(node);
    await_health();
  }
  finish();
}

TEST_F(UnderLoad, EachOfThreeNodesIsPausedInTurn) {
  begin(3);
  for (Program* node : nodes_) {
    node->signal(SIGSTOP);
    expect_flow();
    node->signal(SIGCONT);
    await_health();
  }
  finish();
}

TEST_F(UnderLoad, AllThreeNodesAreKilledAtOnce) {
  begin(3);
  for (Program* node : nodes_) node->signal(SIGKILL);
  for (Program* node : nodes_) node->exit_code();
  run_all();
  expect_flow();
  finish();
}

TEST_F(UnderLoad, TheFederationStopsAndGoesOn) {
  begin(3);
  Program& stop = command({"stop", "--timeout=90s"});
  EXPECT_EQ(stop.exit_code(), 0) << stop.out();
  for (Program* node : nodes_) EXPECT_EQ(node->exit_code(), 0);
  run_all();
  expect_flow();
  finish();
}

}  // namespace
}  // namespace tw::test
