#include <atomic>
#include <future>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

/// Charges flow in and balances out, through whatever a test does to the nodes.
class UnderLoad : public BooksTest {
 protected:
  void begin(std::uint32_t nodes, std::string_view federation = two_ledgers) {
    launch(nodes, federation);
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

constexpr std::string_view ledger_with_a_budget = R"(
[ingress.gate]
[federate.ledger]
type = "Ledger"
pin = 0
[[connect]]
from = "gate"
to = "ledger"
[budget.answer]
federates = "ledger"
within = "1s"
)";

TEST_F(UnderLoad, AClientThatNeverReachesTheLeaderGoesThroughAnotherCopy) {
  faults_ = {"at=0s,node=0,cut=1h,only=clients"};
  begin(3, ledger_with_a_budget);
  for (const NodeId node : {1, 2}) {
    kill_node(node);
    expect_flow();
    run_node(node);
    await_health();
  }
  finish();
}

TEST_F(UnderLoad, EachNodeInTurnIsCutOffFromItsClients) {
  for (int turn = 0; turn < 300; ++turn)
    faults_.push_back(fmt::format("at={}ms,node={},cut=150ms,only=clients", 200 * turn, turn % 3));
  begin(3, ledger_with_a_budget);
  for (const auto until = std::chrono::steady_clock::now() + 3s; std::chrono::steady_clock::now() < until;)
    expect_flow();
  finish();
}

TEST_F(UnderLoad, StatusAndIncidentsSayWhyTheLeadMoved) {
  begin(3);
  const auto says_why = [](const json& listing) {
    return std::ranges::any_of(listing.at("takeovers"), [](const json& takeover) {
      return takeover.at("from") == "node0" && takeover.at("cause") == "handed over";
    });
  };
  const auto printed_by = [](Program& program) {
    program.exit_code();
    return program.out();
  };
  ASSERT_EQ(command({"drain", "node0"}).exit_code(), 0);
  finish();
  EXPECT_TRUE(says_why(json::parse(printed_by(command({"status", "--json"})))));
  EXPECT_THAT(printed_by(command({"status"})), HasSubstr("handed over"));
  ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  EXPECT_TRUE(says_why(json::parse(printed_by(start({"incidents", "tagwarden-data", "--json"})))));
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
