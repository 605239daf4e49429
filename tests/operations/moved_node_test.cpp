// An operator's commands, when the other nodes' files have a replaced node's old address.

#include "client/operator.hpp"
#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view two_pairs = R"(
ingress.gate = { count = 2 }
federate.ledger = { type = "Ledger", count = 2 }
connect = [{ from = "gate", to = "ledger", apart = true }]
)";

class MovedNode : public BooksTest {
 protected:
  static constexpr NodeId with_shards = 3;
  static constexpr NodeId without_shards = 8;  // So it has no links either.
  static constexpr NodeId also_without_shards = 9;

  void SetUp() override {
    BooksTest::SetUp();
    launch(10, two_pairs);
  }

  Cluster prepare_replacement(NodeId node) {
    nodes_[node]->await_text("ticket is ");
    kill_node(node);
    const std::string said = nodes_[node]->err();
    const std::size_t from = said.find("ticket is ") + 10;
    const std::string ticket = said.substr(from, said.find('\n', from) - from);
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    cluster.nodes[node].port = ports_.emplace_back(io_).number();
    write("cluster.toml", config::cluster_file_text(cluster));
    const std::string name = fmt::format("--name=node{}", node);
    EXPECT_EQ(command({"init", "books.toml", "--data=spare", name, "--replace", ticket}).exit_code(), 0);
    address_ = fmt::format("{}:{}", cluster.nodes[node].host, cluster.nodes[node].port);
    return cluster;
  }

  void run_replacement(NodeId node, const std::string& cluster_file) {
    nodes_[node] = &start({"node", "books.toml", "--data=spare", fmt::format("--name=node{}", node),
                           "--no-realtime", "--cluster=" + cluster_file});
  }

  /// The node with no shards reaches no other, so none knows where it is.
  void replace_unheard() {
    Cluster astray = prepare_replacement(without_shards);
    for (NodeId node = 0; node < astray.nodes.size(); ++node) {
      if (node != without_shards) astray.nodes[node].port = ports_.emplace_back(io_).number();
    }
    write("astray.toml", config::cluster_file_text(astray));
    run_replacement(without_shards, "astray.toml");
    nodes_[without_shards]->await_text("ticket is ");
    expect_stale_directory(0, without_shards);
  }

  void expect_stale_directory(NodeId unaware, NodeId node) {
    client::Operator stale{{addresses_[unaware]}, {.timeout = long_enough}};
    ASSERT_EQ(stale.outline().nodes[node].address(), addresses_[node]);
  }

  void replace_elsewhere(NodeId node, NodeId unaware) {
    prepare_replacement(node);
    run_replacement(node, "cluster.toml");
    await("its copies", [&] {
      return start({"status", "--copies", "--connect", address_}).exit_code() == 0;
    });
    await("word of its address", [&] {
      client::Operator asker{{addresses_[unaware]}, {.timeout = long_enough}};
      return asker.outline().nodes[node].address() == address_;
    });
  }

  void misplace_in_cluster_file(NodeId node, std::uint16_t port) {
    Cluster stale = config::read_cluster(folder_ / "cluster.toml");
    stale.nodes[node].port = port;
    write("cluster.toml", config::cluster_file_text(stale));
  }

  void expect_to_be_seen_and_stopped(NodeId node, const std::string& where) {
    Program& status = start({"status", "--json", "--timeout=90s", where});
    status.exit_code();
    const json seen = json::parse(status.out());
    EXPECT_TRUE(seen["nodes"][node]["up"].get<bool>());
    EXPECT_EQ(seen["nodes"][node]["address"], address_);
    Program& stop = start({"stop", "--timeout=90s", where});
    EXPECT_EQ(stop.exit_code(), 0) << stop.err();
    EXPECT_EQ(nodes_[node]->exit_code(), 0);
  }

  void expect_stop_to_name(NodeId node, const std::string& where) {
    Program& stop = start({"stop", "--json", "--timeout=90s", where});
    EXPECT_EQ(stop.exit_code(), 2);
    EXPECT_EQ(json::parse(stop.out())["remaining"], json::array({fmt::format("node{}", node)}));
  }

  /// Leaves the cluster file as it was before.
  void move_the_node_without_shards() {
    const std::string stale = read_text(folder_ / "cluster.toml");
    replace_elsewhere(without_shards, 0);
    write("cluster.toml", stale);
    await("word of its address", [&] {
      Program& status = command({"status", "--json"});
      status.exit_code();
      return status.out().find(address_) != std::string::npos;
    });
  }

  /// The other node with no shards moves to the first one's old address, where the directory still has that.
  void move_both_without_shards() {
    const std::uint16_t old_port = config::read_cluster(folder_ / "cluster.toml").nodes[without_shards].port;
    replace_unheard();
    kill_node(also_without_shards);
    misplace_in_cluster_file(also_without_shards, old_port);
    Cluster astray = config::read_cluster(folder_ / "astray.toml");
    astray.nodes[also_without_shards].port = old_port;
    write("astray.toml", config::cluster_file_text(astray));
    const std::string name = fmt::format("--name=node{}", also_without_shards);
    nodes_[also_without_shards] =
        &start({"node", "books.toml", name, "--no-realtime", "--cluster=astray.toml"});
    nodes_[also_without_shards]->await_text("ticket is ");
  }

  std::string address_;
};

TEST_F(MovedNode, IsFoundThroughANodeThatSharesNoShardWithIt) {
  replace_elsewhere(with_shards, without_shards);
  expect_to_be_seen_and_stopped(with_shards, "--connect=" + addresses_[without_shards]);
}

TEST_F(MovedNode, IsFoundThroughTheClusterFile) {
  replace_unheard();
  expect_to_be_seen_and_stopped(without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, WithNoShardsIsFoundDespiteAStaleClusterFile) {
  move_the_node_without_shards();
  expect_to_be_seen_and_stopped(without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, WithNoShardsMayStillRunIfItIsSilentWhereItSaidItWas) {
  move_the_node_without_shards();
  nodes_[without_shards]->signal(SIGSTOP);
  expect_stop_to_name(without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, MayStillRunIfItIsSilentWhereItsPeersHaveIt) {
  replace_elsewhere(with_shards, without_shards);
  nodes_[with_shards]->signal(SIGSTOP);
  expect_stop_to_name(with_shards, "--connect=" + addresses_[without_shards]);
}

TEST_F(MovedNode, MayStillRunIfItIsSilentWhereTheClusterFileHasIt) {
  replace_unheard();
  nodes_[without_shards]->signal(SIGSTOP);
  expect_stop_to_name(without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, MayStillRunIfNobodyKnowsWhereItIs) {
  replace_unheard();
  expect_stop_to_name(without_shards, "--connect=" + addresses_[0]);
}

TEST_F(MovedNode, MayStillRunHoweverManyAddressesComeWithoutNames) {
  replace_unheard();
  Arguments arguments{"stop", "--json", "--timeout=90s"};
  for (const std::string& address : addresses_) arguments.push_back("--connect=" + address);
  Program& stop = start(arguments);
  EXPECT_EQ(stop.exit_code(), 2);
  EXPECT_EQ(json::parse(stop.out())["remaining"], json::array({fmt::format("node{}", without_shards)}));
}

TEST_F(MovedNode, WhatIsSilentAtItsOldAddressIsNoOtherNodeWithShards) {
  const boost::asio::ip::tcp::acceptor silent{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  misplace_in_cluster_file(0, silent.local_endpoint().port());
  kill_node(with_shards);
  Program& stop = command({"stop", "--timeout=90s"});
  EXPECT_EQ(stop.exit_code(), 0) << stop.err();
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(MovedNode, MayStillRunIfItHasNoShardsAndIsSilentAtAnothersOldAddress) {
  const Cluster earlier = config::read_cluster(folder_ / "cluster.toml");
  replace_unheard();
  const std::uint16_t port = config::read_cluster(folder_ / "cluster.toml").nodes[without_shards].port;
  write("cluster.toml", config::cluster_file_text(earlier));
  misplace_in_cluster_file(with_shards, port);
  nodes_[without_shards]->signal(SIGSTOP);
  expect_stop_to_name(without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, IsNotMistakenForTheOneThatHasTakenItsOldAddress) {
  move_both_without_shards();
  expect_to_be_seen_and_stopped(without_shards, "--cluster=cluster.toml");
  EXPECT_EQ(nodes_[also_without_shards]->exit_code(), 0);
}

TEST_F(MovedNode, MayStillRunIfItIsSilentAtAnAddressThatIsListedForAnother) {
  move_both_without_shards();
  nodes_[also_without_shards]->signal(SIGSTOP);
  expect_stop_to_name(also_without_shards, "--cluster=cluster.toml");
}

TEST_F(MovedNode, IsNotDrainedInPlaceOfTheOneWhoseAddressItHasTaken) {
  move_both_without_shards();
  kill_node(without_shards);
  EXPECT_NE(command({"drain", fmt::format("node{}", without_shards), "--timeout=90s"}).exit_code(), 0);
  EXPECT_FALSE(exists(folder_ / fmt::format("tagwarden-data/node{}/drained", also_without_shards)));
}

TEST_F(MovedNode, HasEndedIfEveryAddressRefuses) {
  replace_elsewhere(with_shards, without_shards);
  kill_node(with_shards);
  kill_node(without_shards);
  Program& stop = command({"stop", "--timeout=90s"});
  EXPECT_EQ(stop.exit_code(), 0) << stop.err();
}

TEST_F(MovedNode, CanBeDrainedAfterItHasSwappedAddressesWithAnother) {
  Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
  std::swap(cluster.nodes[without_shards].port, cluster.nodes[also_without_shards].port);
  write("cluster.toml", config::cluster_file_text(cluster));
  for (const NodeId node : {without_shards, also_without_shards}) kill_node(node);
  for (const NodeId node : {without_shards, also_without_shards}) run_node(node);
  await_health();
  EXPECT_EQ(command({"drain", fmt::format("node{}", without_shards), "--timeout=90s"}).exit_code(), 0);
  EXPECT_TRUE(exists(folder_ / fmt::format("tagwarden-data/node{}/drained", without_shards)));
}

TEST_F(MovedNode, CanBeDrained) {
  replace_elsewhere(with_shards, without_shards);
  const std::string node = fmt::format("node{}", with_shards);
  const std::string where = "--connect=" + addresses_[without_shards];
  Program& drain = start({"drain", node, "--timeout=90s", where});
  EXPECT_EQ(drain.exit_code(), 0) << drain.err();
  Program& undo = start({"drain", node, "--undo", "--timeout=90s", where});
  EXPECT_EQ(undo.exit_code(), 0) << undo.err();
}

}  // namespace
}  // namespace tw::test
