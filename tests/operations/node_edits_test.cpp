// Nodes are added to the cluster file and removed from it, while the federation runs.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view three_ledgers = R"(
ingress.gate = {}
ingress.side = { count = 2 }
federate.ledger.type = "Ledger"
federate.other = { type = "Ledger", count = 2 }
connect = [{ from = "gate", to = "ledger", apart = true }, { from = "side", to = "other", apart = true }]
subscriber.books.from = "ledger.balance"
)";

class EditedNodes : public BooksTest {
 protected:
  /// Each host has the cluster file of the day when it was set up.
  void start_host(NodeId node) {
    const std::string own = fmt::format("cluster-of-{}.toml", node);
    fs::copy_file(folder_ / "cluster.toml", folder_ / own, fs::copy_options::skip_existing);
    nodes_.resize(std::max<std::size_t>(nodes_.size(), node + 1));
    nodes_[node] =
        &start({"node", "books.toml", "--cluster=" + own, "--name=" + name(node), "--no-realtime"});
  }

  void begin(std::uint32_t nodes, bool with_keys = false) {
    create(nodes, three_ledgers);
    if (with_keys) {
      ASSERT_EQ(command({"certify"}).exit_code(), 0);
    }
    for (NodeId node = 0; node < nodes; ++node) start_host(node);
    await_health();
  }

  static std::string name(NodeId node) { return fmt::format("node{}", node); }

  void edit(const std::vector<NodeId>& added, const std::vector<NodeId>& removed) {
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    for (const NodeId node : added)
      cluster.nodes.push_back({name(node), "127.0.0.1", ports_.emplace_back(io_).number(), auto_threads});
    for (const NodeId node : removed) cluster.nodes.erase(cluster.nodes.begin() + cluster.find(name(node)));
    write("cluster.toml", config::cluster_file_text(cluster));
  }

  void apply() {
    Program& program = command({"apply", "books.toml", "--timeout=60s"});
    ASSERT_EQ(program.exit_code(), 0) << program.out() << program.err();
  }

  json status() {
    Program& program = command({"status", "--json"});
    program.exit_code();
    return json::parse(program.out());
  }

  int copies_on(NodeId node) {
    int count = 0;
    const json all = status();
    for (const json& shard : all.at("shards")) {
      for (const json& copy : shard.at("copies")) count += copy.at("node") == name(node) ? 1 : 0;
    }
    return count;
  }

  void stop(const std::vector<NodeId>& nodes) {
    Program& program = command({"stop", "--timeout=60s"});
    EXPECT_EQ(program.exit_code(), 0) << program.err();
    for (const NodeId node : nodes) EXPECT_EQ(nodes_[node]->exit_code(), 0);
  }

  [[nodiscard]] Client connect_by_file(const fs::path& identity = {}) const {
    std::vector<std::string> addresses;
    for (const NodeSpec& node : config::read_cluster(folder_ / "cluster.toml").nodes)
      addresses.push_back(fmt::format("{}:{}", node.host, node.port));
    return Client{addresses, {.timeout = long_enough, .identity = identity}};
  }
};

TEST_F(EditedNodes, FiveCopiesLeaveALiveNodeAndADeadOne) {
  copies_ = 5;
  begin(5);
  charge(*connect_by_file().publisher(), 1, 3);
  edit({5, 6}, {0});
  for (const NodeId node : {5, 6}) start_host(node);
  apply();
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  await_health();
  kill_node(1);
  edit({}, {1});
  apply();
  await_health();
  for (const NodeId node : {2, 3}) kill_node(node);
  Client client = connect_by_file();
  charge(*client.publisher(), 4, 6);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 6);
  for (const NodeId node : {2, 3}) start_host(node);
  await_health();
  stop({2, 3, 4, 5, 6});
  EXPECT_EQ(start({"verify", "tagwarden-data"}).exit_code(), 0);
}

TEST_F(EditedNodes, EveryMachineIsReplacedUnderARunningClient) {
  begin(3, true);
  const fs::path identity = folder_ / "keys/operator-admin.pem";
  Client client = connect_by_file(identity);
  const auto publisher = client.publisher();
  const auto balances = client.subscribe<Balance>({.durable = "books"});
  charge(*publisher, 1, 3);
  edit({3, 4, 5}, {});
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  for (const NodeId node : {3, 4, 5}) start_host(node);
  nodes_[3]->await_text("waits to be added");
  apply();
  edit({}, {0, 1, 2});
  apply();
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(nodes_[node]->exit_code(), 0);
    fs::remove_all(folder_ / "tagwarden-data" / name(node));
  }
  charge(*publisher, 4, 6);
  expect_balances(*balances, 1, 6);
  await_health();
  EXPECT_EQ(status().at("nodes").size(), 3);
  Program& restart = command({"restart", "--trial=200ms", "--wait=90s"});
  EXPECT_EQ(restart.exit_code(), 0) << restart.out() << restart.err();
  charge(*publisher, 7, 9);
  stop({3, 4, 5});

  EXPECT_EQ(start({"verify", "tagwarden-data"}).exit_code(), 0);
  Program& change = command({"change", "books.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.err();
  Program& incidents = start({"incidents", "tagwarden-data", "--json"});
  incidents.exit_code();
  EXPECT_THAT(incidents.out(), HasSubstr("nodes changed")) << incidents.err();
  for (const NodeId node : {3, 4, 5}) start_host(node);
  Client later = connect_by_file(identity);
  charge(*later.publisher(), 10, 10);
  expect_balances(*later.subscribe<Balance>({.durable = "books"}), 1, 10);
}

TEST_F(EditedNodes, ANodeThatWasDownCatchesUpAndALateOneIsFilledWithNoApply) {
  begin(4);
  charge(*connect().publisher(), 1, 3);
  kill_node(3);
  edit({4}, {0});
  EXPECT_EQ(output_of({"apply", "books.toml", "--json", "--timeout=3s"}, 2).at(0).at("result"), "decided");
  start_host(3);
  start_host(4);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  apply();
  await_health();
  EXPECT_GT(copies_on(4), 0);
  for (const NodeId node : {1, 2, 3, 4}) kill_node(node);
  for (const NodeId node : {1, 2, 3, 4}) start_host(node);
  Client client = connect_by_file();
  charge(*client.publisher(), 4, 6);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 6);
}

TEST_F(EditedNodes, ANewNodeThatStartsWhileItsShardsHaveNoLeaderJoinsOnceTheyDo) {
  begin(3);
  edit({3}, {});
  EXPECT_EQ(output_of({"apply", "books.toml", "--json", "--timeout=3s"}, 2).at(0).at("result"), "decided");
  for (const NodeId node : {0, 1, 2}) kill_node(node);
  start_host(0);
  nodes_[0]->await_text("ready on");
  start_host(3);
  nodes_[3]->await_text("waits for its shards to have leaders");
  for (const NodeId node : {1, 2}) start_host(node);
  apply();
  await_health();
  EXPECT_GT(copies_on(3), 0);
}

TEST_F(EditedNodes, ANewNodeThatLostPowerAsItMadeItsFolderMakesItAgain) {
  begin(3);
  edit({3}, {});
  fs::create_directory(folder_ / "tagwarden-data/node3");
  write("tagwarden-data/node3/tagwarden-lock", "");
  write("tagwarden-data/node3/plan", "torn");
  start_host(3);
  await("a word", [&] { return !nodes_[3]->err().empty(); });
  ASSERT_THAT(nodes_[3]->err(), HasSubstr("waits to be added"));
  apply();
  await_health();
  EXPECT_GT(copies_on(3), 0);
}

TEST_F(EditedNodes, ANodeThatWaitsToBeAddedOutlastsAnApplyWithAStop) {
  begin(3);
  edit({3}, {});
  start_host(3);
  nodes_[3]->await_text("waits to be added");
  write("books.toml",
        fmt::format("module = \"{}\"\n{}retention.incident_quota = \"128MiB\"\n", module_, three_ledgers));
  Program& change = start({"apply", "books.toml", "--cluster=cluster-of-0.toml", "--stop", "--timeout=60s"});
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  ASSERT_NO_FATAL_FAILURE(apply()) << nodes_[3]->err();
  await_health();
  EXPECT_GT(copies_on(3), 0);
}

TEST_F(EditedNodes, ANodeThatWaitsToBeAddedOutlastsAnOutage) {
  begin(3);
  edit({3}, {});
  start_host(3);
  nodes_[3]->await_text("waits to be added");
  for (const NodeId node : {0, 1, 2}) kill_node(node);
  nodes_[3]->await_text("no node answers");
  ASSERT_THAT(nodes_[3]->err(), HasSubstr("goes on waiting"));
  for (const NodeId node : {0, 1, 2}) start_host(node);
  apply();
  await_health();
  EXPECT_GT(copies_on(3), 0);
}

TEST_F(EditedNodes, ALostNodeThatIsRetiredIsGoneForGood) {
  begin(4);
  charge(*connect().publisher(), 1, 3);
  kill_node(1);
  await("three copies again", [&] { return command({"status", "--copies"}).exit_code() == 0; });
  EXPECT_EQ(copies_on(1), 0);
  EXPECT_FALSE(status().at("healthy"));
  edit({}, {1});
  apply();
  await_health();
  start_host(1);
  EXPECT_EQ(nodes_[1]->exit_code(), 0);
  EXPECT_THAT(nodes_[1]->err(), HasSubstr("is retired"));
  Program& stale = start({"apply", "books.toml", "--cluster=cluster-of-1.toml"});
  EXPECT_EQ(stale.exit_code(), 2);
  EXPECT_THAT(stale.out(), HasSubstr("node1 is retired for good"));
  stop({0, 2, 3});
  EXPECT_EQ(start({"verify", "tagwarden-data"}).exit_code(), 0);
}

TEST_F(EditedNodes, AnAddedNodeThatHasLostItsDiskIsReplacedOnlyOnRequest) {
  begin(3);
  edit({3}, {});
  start_host(3);
  apply();
  const int copies = copies_on(3);
  ASSERT_GT(copies, 0);
  kill_node(3);
  const std::string said = nodes_[3]->err();
  const std::string ticket = said.substr(said.find("ticket is ") + 10, 80);
  fs::remove_all(folder_ / "tagwarden-data/node3");
  start_host(3);
  EXPECT_EQ(nodes_[3]->exit_code(), 1);
  EXPECT_THAT(nodes_[3]->err(), HasSubstr("init --replace"));
  Program& init = command({"init", "--name=node3", "--replace", ticket});
  ASSERT_EQ(init.exit_code(), 0) << init.err();
  start_host(3);
  await_health();
  EXPECT_EQ(copies_on(3), copies);
}

TEST_F(EditedNodes, ARetiredNodeCanBeReplacedSinceAShardMayStillWaitForIt) {
  begin(4);
  edit({}, {1});
  apply();
  ASSERT_EQ(nodes_[1]->exit_code(), 0);
  const std::string said = nodes_[1]->err();
  fs::remove_all(folder_ / "tagwarden-data/node1");
  Program& init =
      command({"init", "--name=node1", "--replace", said.substr(said.find("ticket is ") + 10, 80)});
  ASSERT_EQ(init.exit_code(), 0) << init.err();
  start_host(1);
  EXPECT_EQ(nodes_[1]->exit_code(), 0);
  EXPECT_THAT(nodes_[1]->err(), HasSubstr("is retired"));
  await_health();
}

TEST_F(EditedNodes, AnApplyWithAStopPlansForTheNodesInForce) {
  begin(3);
  edit({3}, {0});
  start_host(3);
  const std::string more = fmt::format("module = \"{}\"\n{}", module_, three_ledgers);
  write("more.toml", more + "retention.incident_quota = \"128MiB\"\n");
  Program& both = command({"apply", "more.toml", "--stop"});
  EXPECT_EQ(both.exit_code(), 2);
  EXPECT_THAT(both.out(), HasSubstr("not added or retired in a stop"));
  apply();
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  Client client = connect_by_file();
  const auto publisher = client.publisher();
  charge(*publisher, 1, 3);
  Program& change = command({"apply", "more.toml", "--stop", "--timeout=60s"});
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  charge(*publisher, 4, 6);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 6);
  await_health();
  EXPECT_GT(copies_on(3), 0);
}

TEST_F(EditedNodes, UpStartsANewNodeAndChecksTheCopiesThatMove) {
  write("books.toml", fmt::format("module = \"{}\"\n{}", module_, three_ledgers));
  Program& up = start({"up", "books.toml", "--nodes=3", "--data=.", "--no-realtime", "--verify"});
  up.await_text("ready after");
  edit({3, 4}, {0, 1});
  apply();
  up.await_text("node0 has left");
  up.await_text("node1 has left");
  up.signal(SIGINT);
  EXPECT_EQ(up.exit_code(), 0) << up.out();
  Program& again = start({"up", "books.toml", "--data=.", "--no-realtime", "--verify", "--for=1s"});
  EXPECT_EQ(again.exit_code(), 0) << again.out();
}

}  // namespace
}  // namespace tw::test
