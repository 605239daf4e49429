// A node is lost, and no operator comes.

#include "clients/fixture.hpp"
#include "storage/log_reader.hpp"

namespace tw::test {
namespace {

constexpr std::string_view one_ledger = R"(
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger" }]
together = [{ federates = ["gate", "ledger"] }]
subscriber.books.from = "ledger.balance"
)";

class LostNode : public BooksTest {
 protected:
  [[nodiscard]] Places places_on(NodeId node) const {
    return storage::LogReader{folder_ / fmt::format("tagwarden-data/node{}/shard-0", node)}.ballot().places;
  }

  json shard_status() {
    Program& status = command({"status", "--json"});
    status.exit_code();
    return status.out().empty() ? json::object() : json::parse(status.out()).at("shards").at(0);
  }

  /// By copy.
  std::vector<NodeId> holders() {
    std::vector<NodeId> nodes;
    const json shard = shard_status();
    for (const json& copy : shard.at("copies"))
      nodes.push_back(std::stoul(copy.at("node").get<std::string>().substr(std::string_view{"node"}.size())));
    return nodes;
  }

  void lose(NodeId node) {
    kill_node(node);
    await("every copy again", [&] {
      return shard_status().value("copies_current", false) && std::ranges::count(holders(), node) == 0;
    });
  }

  [[nodiscard]] bool has_log(NodeId node) const {
    return fs::exists(folder_ / fmt::format("tagwarden-data/node{}/shard-0", node));
  }

  void expect_books(std::int64_t last) {
    Client client = connect();
    expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, last);
  }
};

TEST_F(LostNode, ASecondRestartsAndTheFirstReturns) {
  launch(3, one_ledger);
  charge(*connect().publisher(), 1, 3);
  kill_node(2);
  await("a vacancy", [&] { return places_on(0)[2].stage == Place::Stage::vacant; });
  kill_node(1);
  run_node(1);
  charge(*connect().publisher(), 4, 6);
  run_node(2);
  await_health();
  kill_node(0);
  charge(*connect().publisher(), 7, 9);
  expect_books(9);
}

TEST_F(LostNode, FiveCopiesReplaceTwoThatDieAtOnceAndThenOutlastTwoMore) {
  copies_ = 5;
  launch(7, one_ledger);
  const std::vector<NodeId> planned = holders();
  charge(*connect().publisher(), 1, 3);
  kill_node(planned[0]);
  lose(planned[1]);
  kill_node(planned[2]);
  kill_node(planned[3]);
  charge(*connect().publisher(), 4, 6);
  expect_books(6);
}

TEST_F(LostNode, AShardOutlivesAllItsPlannedNodes) {
  launch(6, one_ledger);
  const std::vector<NodeId> planned = holders();
  Client before = connect();
  const auto publisher = before.publisher();
  std::int64_t charged = 0;
  for (const NodeId node : planned) {
    charge(*publisher, charged + 1, charged + 1);
    ++charged;
    lose(node);
  }
  charge(*publisher, 4, 4);
  charge(*connect().publisher(), 5, 5);
  Program& status = command({"status"});
  status.exit_code();
  EXPECT_THAT(status.out(),
              HasSubstr(fmt::format("the copy of node{} is on node{}", planned[0], holders()[0])));

  Program& why = command({"why", "ledger"});
  why.exit_code();
  EXPECT_THAT(why.out(),
              testing::AllOf(HasSubstr("ledger (shard 0 on node"), testing::Not(HasSubstr("no leader"))));

  const std::vector<NodeId> spares = holders();
  for (const NodeId node : spares) kill_node(node);
  for (const NodeId node : spares) run_node(node);
  EXPECT_EQ(command({"force-off", "gate", "--timeout=90s"}).exit_code(), 0);
  EXPECT_EQ(command({"readmit", "gate", "--timeout=90s"}).exit_code(), 0);
  const auto returned = before.publisher();
  returned->sign_on(std::vector<RawPort>{returned->port<Charge>("gate")});
  charge(*returned, 6, 6);
  EXPECT_EQ(command({"stop"}).exit_code(), 0);
  for (const NodeId node : spares) EXPECT_EQ(nodes_[node]->exit_code(), 0);

  EXPECT_EQ(start({"verify", "tagwarden-data"}).exit_code(), 0);
  Program& incidents = start({"incidents", "tagwarden-data", "--json"});
  incidents.exit_code();
  const json moves = json::parse(incidents.out()).at("moves");
  ASSERT_EQ(moves.size(), 3);
  EXPECT_EQ(moves[0].at("from"), fmt::format("node{}", planned[0]));
  EXPECT_EQ(moves[0].at("cause"), "node silent");

  Program& change = command({"change", "books.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.err();
  run_all();
  charge(*connect().publisher(), 7, 7);
  expect_books(7);
}

TEST_F(LostNode, ThatHasReturnedCanBeRestartedWhileItsCopyIsAway) {
  launch(4, one_ledger);
  const NodeId lost = holders()[0];
  charge(*connect().publisher(), 1, 3);
  lose(lost);
  run_node(lost);
  await_health();
  Program& restart = command({"restart", "--trial=200ms", "--wait=90s"});
  EXPECT_EQ(restart.exit_code(), 0) << restart.out() << restart.err();
  charge(*connect().publisher(), 4, 6);
  expect_books(6);
}

TEST_F(LostNode, ThatReturnsDropsItsOldLogAndGetsItsCopyBack) {
  launch(4, one_ledger);
  const std::vector<NodeId> planned = holders();
  charge(*connect().publisher(), 1, 3);
  lose(planned[0]);
  const NodeId spare = holders()[0];
  charge(*connect().publisher(), 4, 6);
  run_node(planned[0]);
  await("the old log to go", [&] { return !has_log(planned[0]); });
  await("the copy to go back", [&] { return !has_log(spare); });
  await_health();
  EXPECT_EQ(holders(), planned);
  kill_node(planned[1]);
  charge(*connect().publisher(), 7, 9);
  expect_books(9);
}

}  // namespace
}  // namespace tw::test
