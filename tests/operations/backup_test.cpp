// Backups that are tried out of the real nodes' reach, and then restored.

#include "clients/fixture.hpp"
#include "storage/log_reader.hpp"

namespace tw::test {
namespace {

class TriedBackup : public BooksTest {
 protected:
  static constexpr const char* data = "tagwarden-data";

  void launch_one_shard(std::uint32_t copies) {
    copies_ = copies;
    launch(copies, R"(
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger" }]
together = [{ federates = ["gate", "ledger"] }]
subscriber.books.from = "ledger.balance"
)");
    charge(*connect().publisher(), 1, 3);
  }

  /// As a snapshot of the file system would: at one moment, and with no restart.
  void back_up(const std::vector<NodeId>& running) {
    for (const NodeId node : running) nodes_[node]->signal(SIGSTOP);
    fs::copy(folder_ / data, folder_ / "bench", fs::copy_options::recursive);
    for (const NodeId node : running) nodes_[node]->signal(SIGCONT);
  }

  void kill_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) kill_node(node);
  }

  /// Each run raises the term.
  void run_often(const std::vector<NodeId>& nodes, std::int64_t first, std::int64_t last) {
    for (std::int64_t amount = first; amount <= last; ++amount) {
      for (const NodeId node : nodes) nodes.size() < copies_ ? vouch_for(node) : run_node(node);
      charge(*connect().publisher(), amount, amount);
      kill_nodes(nodes);
    }
  }

  void swap_with_the_bench() const {
    fs::rename(folder_ / data, folder_ / "aside");
    fs::rename(folder_ / "bench", folder_ / data);
    fs::rename(folder_ / "aside", folder_ / "bench");
  }

  [[nodiscard]] Term last_term(const std::string& where, NodeId node) const {
    return storage::LogReader{folder_ / where / fmt::format("node{}/shard-0", node)}.last_term();
  }

  /// Until node 0's backup is ahead of every real log.
  void try_out(const std::vector<NodeId>& nodes) {
    swap_with_the_bench();
    for (NodeId real = 0; real < copies_; ++real) {
      while (last_term(data, 0) <= last_term("bench", real)) run_often(nodes, 1000, 1000);
    }
    swap_with_the_bench();
  }

  void restore_node_0() {
    fs::remove_all(folder_ / data / "node0");
    fs::rename(folder_ / "bench/node0", folder_ / data / "node0");
    for (NodeId node = 0; node < copies_; ++node) run_node(node);
  }

  void expect_a_refusal_that_a_refill_ends(std::int64_t last = 6) {
    nodes_[0]->await_text("no other disk knows the run that wrote the log of node");
    kill_node(0);
    fs::remove_all(folder_ / data / "node0/shard-0");
    run_node(0);
    expect_the_real_charges(last);
  }

  void expect_the_real_charges(std::int64_t last) {
    Client client = connect();
    charge(*client.publisher(), last + 1, last + 1);
    expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, last + 1);
  }
};

TEST_F(TriedBackup, OfAShardWithTwoCopiesIsRefused) {
  launch_one_shard(2);
  back_up({0, 1});
  charge(*connect().publisher(), 4, 6);
  kill_nodes({0, 1});
  try_out({0, 1});
  restore_node_0();
  expect_a_refusal_that_a_refill_ends();
}

TEST_F(TriedBackup, ThatRanWithADeadNodesIsRefused) {
  launch_one_shard(3);
  kill_node(1);
  back_up({0, 2});
  charge(*connect().publisher(), 4, 6);
  kill_nodes({0, 2});
  try_out({0, 1});
  restore_node_0();
  expect_a_refusal_that_a_refill_ends();
}

// It looks like the one sound folder beside two that were tried.
TEST_F(TriedBackup, ThatIsBehindIsRefusedToo) {
  launch_one_shard(3);
  kill_nodes({0, 1, 2});
  back_up({});
  try_out({0, 1, 2});
  std::int64_t last = 3;
  for (; last_term(data, 1) <= last_term("bench", 0); ++last) run_often({0, 1, 2}, last + 1, last + 1);
  restore_node_0();
  expect_a_refusal_that_a_refill_ends(last);
  await("every copy", [&] { return command({"status", "--copies"}).exit_code() == 0; });
}

}  // namespace
}  // namespace tw::test
