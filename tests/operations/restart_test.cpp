#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Contains;
using testing::Not;

constexpr std::string_view pinned_ledger = R"(
  [ingress.gate]
  [federate.ledger]
  type = "Ledger"
  pin = 0
  [[connect]]
  from = "gate"
  to = "ledger"
)";

class Restarts : public BooksTest {
 protected:
  json status() {
    Program& status = command({"status", "--json"});
    status.exit_code();
    return json::parse(status.out());
  }

  std::vector<json> leaders() {
    const json shards = status()["shards"];
    std::vector<json> names;
    for (const json& shard : shards) names.push_back(shard["leader"]);
    return names;
  }

  static std::size_t starts(const Program& node) {
    std::size_t count = 0;
    const std::string log = node.err();
    for (auto at = log.find("ready on"); at != std::string::npos; at = log.find("ready on", at + 1)) ++count;
    return count;
  }
};

TEST_F(Restarts, ADrainedNodeStaysOutOfTheLeadThroughARestartUntilThatIsUndone) {
  launch(3);
  EXPECT_EQ(output_of({"drain", "node0", "--json", "--wait=90s"}).at(0)["may_stop"], true);
  EXPECT_THAT(leaders(), Not(Contains("node0")));
  kill_node(0);
  run_node(0);
  await_health();
  EXPECT_EQ(status()["nodes"][0]["drained"], true);
  EXPECT_THAT(leaders(), Not(Contains("node0")));

  EXPECT_EQ(command({"drain", "node0", "--undo", "--wait=90s"}).exit_code(), 0);
  EXPECT_THAT(leaders(), Contains("node0"));
}

TEST_F(Restarts, DrainedNodesLeadWhenNoOtherCan) {
  launch(3);
  for (const char* node : {"node0", "node1"})
    ASSERT_EQ(command({"drain", node, "--wait=90s"}).exit_code(), 0);
  kill_node(2);
  Client client = connect();
  charge(*client.publisher(), 1, 3);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 3);

  const json refused = output_of({"drain", "node0", "--json", "--wait=0s"}, 2).at(0);
  EXPECT_THAT(refused["obstacles"].dump(), HasSubstr("on node2 is unreachable"));
}

TEST_F(Restarts, APinnedShardIsNamedAndNeedsAnAllowedOutage) {
  launch(3, pinned_ledger);
  Program& refused = command({"restart"});
  EXPECT_EQ(refused.exit_code(), 2);
  EXPECT_THAT(refused.out(), HasSubstr("is pinned to it"));
  EXPECT_EQ(starts(*nodes_[1]), 1);
  EXPECT_EQ(command({"restart", "--node=node0", "--allow-outage", "--trial=0s"}).exit_code(), 0);
  EXPECT_EQ(starts(*nodes_[0]), 2);
  EXPECT_THAT(output_of({"drain", "node0", "--json", "--wait=90s"}, 2).at(0)["outages"].dump(),
              HasSubstr("is pinned to it"));
  expect_refusal({"drain", "node9", "--cluster=cluster.toml"}, "there is no node \"node9\"");
}

TEST_F(Restarts, ARollingRestartLosesAndRepeatsNothing) {
  launch(3);
  Client client = connect();
  const auto publisher = client.publisher();
  Program& restart = command({"restart", "--trial=0s"});
  std::int64_t charged = 0;
  await("the restart", [&] {
    charge(*publisher, charged + 1, charged + 5);
    charged += 5;
    return !restart.out().empty();
  });
  EXPECT_EQ(restart.exit_code(), 0);
  EXPECT_EQ(restart.out(), "restarted 3 nodes\n");
  for (const Program* node : nodes_) EXPECT_EQ(starts(*node), 2);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, charged);
}

TEST_F(Restarts, AUsersProgramGetsItsArgumentsAsTheyAre) {
  launch(3);
  const auto restart = [&](Arguments program) -> Program& {
    program.insert(program.begin(),
                   {"restart", "--cluster=cluster.toml", "--node=node1", "--trial=0s", "--json", "--"});
    return start(program);
  };
  Program& failed = restart({"false"});
  EXPECT_EQ(failed.exit_code(), 1);
  EXPECT_THAT(failed.out(), HasSubstr("false failed with exit code 1"));
  EXPECT_EQ(status()["nodes"][1]["drained"], false);

  Program& waiting = restart({"touch", "{name}; $(echo x) *"});
  await("the program", [&] { return fs::exists(folder_ / "node1; $(echo x) *"); });
  nodes_[1]->signal(SIGTERM);
  ASSERT_EQ(nodes_[1]->exit_code(), 0);
  run_node(1);
  EXPECT_EQ(waiting.exit_code(), 0);
  EXPECT_EQ(json::parse(waiting.out())["restarted"][0]["node"], "node1");
}

}  // namespace
}  // namespace tw::test
