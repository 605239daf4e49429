#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Not;

class Moves : public BooksTest {
 protected:
  void launch_repairing(std::uint32_t nodes) {
    create(nodes);
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    cluster.repair_after = std::chrono::seconds{2};
    write("cluster.toml", config::cluster_file_text(cluster));
    run_all();
  }

  json status() {
    Program& status = command({"status", "--json"});
    status.exit_code();
    return json::parse(status.out());
  }

  /// Of every shard.
  std::vector<std::string> holders() {
    std::vector<std::string> names;
    const json shards = status()["shards"];
    for (const json& shard : shards) {
      for (const json& copy : shard["copies"]) names.push_back(copy["node"]);
    }
    return names;
  }

  void await_repair(const std::string& node) {
    await("the repair of " + node, [&] {
      return std::ranges::count(holders(), node) == 0 && command({"status", "--copies"}).exit_code() == 0;
    });
  }

  std::vector<std::string> logs_on(const std::string& node) const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator{folder_ / "tagwarden-data" / node}) {
      if (entry.is_directory() && entry.path().filename().string().starts_with("shard-"))
        names.push_back(entry.path().filename());
    }
    return names;
  }

  void stop_and_verify() {
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
    Program& verify = start({"verify", "tagwarden-data"});
    EXPECT_EQ(verify.exit_code(), 0) << verify.out() << verify.err();
  }

  json moves_on_record() {
    Program& incidents = start({"incidents", "tagwarden-data", "--json"});
    EXPECT_EQ(incidents.exit_code(), 0) << incidents.err();
    return json::parse(incidents.out()).at("moves");
  }
};

TEST_F(Moves, ThreeNodesAreLostInTurnAndAClientFromBeforeMissesNothing) {
  launch_repairing(6);
  Client client = connect();
  const auto publisher = client.publisher();
  const auto books = client.subscribe<Balance>({.durable = "books"});
  for (NodeId node = 0; node < 3; ++node) {
    charge(*publisher, 10 * node + 1, 10 * node + 10);
    kill_node(node);
    await_repair(fmt::format("node{}", node));
  }
  charge(*publisher, 31, 40);
  expect_balances(*books, 1, 40);
  stop_and_verify();

  const json moves = moves_on_record();
  ASSERT_THAT(moves, Not(IsEmpty()));
  for (const json& move : moves) EXPECT_EQ(move["cause"], "copy silent");
}

TEST_F(Moves, ANodeThatReturnsGetsItsCopiesBack) {
  launch_repairing(4);
  const std::vector<std::string> planned = holders();
  Client client = connect();
  const auto publisher = client.publisher();
  charge(*publisher, 1, 5);
  kill_node(1);
  await_repair("node1");
  command({"status"}).await_text("the copy planned for node1 is on");
  charge(*publisher, 6, 10);

  run_node(1);
  nodes_[1]->await_text("has moved to another node");
  await("the planned places", [&] {
    return holders() == planned && command({"status", "--copies"}).exit_code() == 0;
  });
  charge(*publisher, 11, 15);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 15);
  stop_and_verify();
}

TEST_F(Moves, CopiesStayWhereTheyWereMovedThroughAStopAndAnEmptyDiskUntilTheyAreMovedBack) {
  launch(5);
  const std::vector<std::string> planned = holders();
  ASSERT_THAT(logs_on("node0"), Not(IsEmpty()));
  charge(*connect().publisher(), 1, 5);
  EXPECT_THAT(output_of({"move", "node0", "--json", "--wait=90s"}).at(0)["obstacles"], IsEmpty());
  const std::vector<std::string> moved = holders();
  EXPECT_THAT(moved, Not(Contains("node0")));
  await("it to delete its copies", [&] { return logs_on("node0").empty(); });
  stop_and_verify();
  for (const json& move : moves_on_record()) EXPECT_EQ(move["cause"], "asked for");

  run_all();
  nodes_[0]->await_text("with copies of 0 shards");
  EXPECT_EQ(holders(), moved);
  const std::string log = nodes_[3]->err();
  const std::size_t ticket = log.find("ticket is ") + std::strlen("ticket is ");
  kill_node(3);
  fs::remove_all(folder_ / "tagwarden-data" / "node3");
  ASSERT_EQ(start({"init", "books.toml", "--cluster=cluster.toml", "--name=node3", "--replace",
                   log.substr(ticket, log.find_first_of(" \n", ticket) - ticket)})
                .exit_code(),
            0);
  run_node(3);
  await("every copy", [&] { return command({"status", "--copies"}).exit_code() == 0; });
  EXPECT_EQ(holders(), moved);

  EXPECT_THAT(output_of({"move", "node0", "--back", "--json", "--wait=90s"}).at(0)["obstacles"], IsEmpty());
  EXPECT_EQ(holders(), planned);
  Client client = connect();
  charge(*client.publisher(), 6, 10);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 10);
}

TEST_F(Moves, AChangeCarriesOverCopiesThatHaveMoved) {
  launch(4);
  charge(*connect().publisher(), 1, 5);
  EXPECT_EQ(command({"move", "node0", "--wait=90s"}).exit_code(), 0);
  charge(*connect().publisher(), 6, 10);
  stop_and_verify();

  write("books.toml", read_text(folder_ / "books.toml") + R"(
[federate.second]
type = "Ledger"
[[connect]]
from = "meter"
to = "second"
)");
  Program& change = start({"change", "books.toml", "--data=tagwarden-data", "--cluster=cluster.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  run_all();
  EXPECT_THAT(holders(), Contains("node0"));
  Client client = connect();
  charge(*client.publisher(), 11, 15);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 15);
  stop_and_verify();
}

TEST_F(Moves, DeclaringANodeLostEndsTheWaitOfRestartedCopiesOnlyWithAnOperatorsWord) {
  launch(4);
  charge(*connect().publisher(), 1, 5);
  EXPECT_EQ(command({"lost", "node0"}).exit_code(), 1);
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  for (NodeId node = 1; node < 4; ++node) run_node(node);
  for (NodeId node = 1; node < 4; ++node) nodes_[node]->await_text("ready on");

  const json refused = output_of({"lost", "node0", "--json"}, 2).at(0);
  EXPECT_THAT(refused["moved"], IsEmpty());
  EXPECT_THAT(refused["obstacles"].get<std::vector<std::string>>(), Each(HasSubstr("--vouch")));

  EXPECT_THAT(output_of({"lost", "node0", "--vouch", "--json", "--wait=90s"}).at(0)["moved"], Not(IsEmpty()));
  await_repair("node0");
  Client client = connect();
  charge(*client.publisher(), 6, 10);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 10);
}

TEST_F(Moves, ACopyThatCannotMoveIsNamedWithTheCause) {
  launch(3);
  EXPECT_THAT(output_of({"move", "node0", "--json"}, 2).at(0)["obstacles"].dump(),
              HasSubstr("every node holds a copy of the shard already"));
  Program& unknown = command({"move", "node0", "--shard=99"});
  EXPECT_EQ(unknown.exit_code(), 1);
  EXPECT_THAT(unknown.err(), HasSubstr("there is no shard 99"));
}

}  // namespace
}  // namespace tw::test
