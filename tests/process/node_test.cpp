#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "config/load.hpp"
#include "folder/data_folder.hpp"
#include "launch/reserved_port.hpp"
#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

/// Each node has a data folder of its own, as on separate hosts.
class Nodes : public ProcessTest {
 protected:
  void plan_cluster(std::uint32_t nodes) {
    cluster_ = config::local_cluster(nodes);
    for (std::uint32_t node = 0; node < nodes; ++node) move(node);
  }

  void move(NodeId node) {
    cluster_.nodes[node].port = ports_.emplace_back(io_).number();
    write_cluster();
  }

  void write_cluster() { std::ofstream{folder_ / "cluster.toml"} << config::cluster_file_text(cluster_); }

  static Arguments command(const std::string& verb, NodeId node, Arguments options = {}) {
    options.insert(options.begin(), {verb, "counting.toml", "--cluster=cluster.toml",
                                     fmt::format("--data=host{}", node), fmt::format("--name=node{}", node)});
    if (verb == "node") options.emplace_back("--no-realtime");
    return options;
  }

  std::string init(NodeId node, const std::string& option) {
    Program& program = start(command("init", node, {option}));
    EXPECT_EQ(program.exit_code(), 0);
    return boost::trim_copy(program.out());
  }

  /// Makes all the folders at once, so that no test races the federation's start.
  void create(std::uint32_t nodes) {
    plan_cluster(nodes);
    Program& program =
        start({"init", "counting.toml", "--cluster=cluster.toml", "--data=all", "--start-in=300ms"});
    ASSERT_EQ(program.exit_code(), 0);
    ticket_ = boost::trim_copy(program.out());
    for (NodeId node = 0; node < nodes; ++node)
      fs::create_directory_symlink("all", folder_ / fmt::format("host{}", node));
  }

  Program& run(NodeId node, const Arguments& options = {}) { return start(command("node", node, options)); }

  std::array<Program*, 3> run_three() {
    const std::array nodes{&run(0), &run(1), &run(2)};
    // Two make progress alone, and a fault before the third has its copies would be the second one.
    await("every copy", [&] { return start({"status", "--cluster=cluster.toml"}).exit_code() == 0; });
    await_progress();
    return nodes;
  }

  void await_progress() {
    const std::uint64_t before = sums_printed();
    await("more sums", [&] { return sums_printed() > before + 30; });
  }

  [[nodiscard]] folder::FolderView view(NodeId node) const {
    return folder::FolderView{folder_ / fmt::format("all/node{}", node)};
  }

  /// Oldest first.
  [[nodiscard]] std::set<fs::path> segments(NodeId node, ShardId shard) const {
    std::set<fs::path> files;
    for (const auto& file : fs::directory_iterator{view(node).log_path(shard)}) {
      if (file.path().extension() == ".segment") files.insert(file);
    }
    return files;
  }

  static void spoil(const fs::path& file, std::streamoff offset) {
    std::fstream{file, std::ios::in | std::ios::out | std::ios::binary}.seekp(offset)
        << std::string(8192, 'x');
  }

  void damage(NodeId node) const {
    const folder::FolderView folder = view(node);
    for (const ShardId shard : folder.shard_ids()) {
      for (const fs::path& file : segments(node, shard)) spoil(file, 0);
    }
  }

  boost::asio::io_context io_;
  std::vector<launch::ReservedPort> ports_;
  Cluster cluster_;
  std::string ticket_;
};

TEST_F(Nodes, FoldersMadeOnSeveralHostsAreOneFederation) {
  plan_cluster(2);
  const std::string ticket = init(0, "--start-in=1h");
  expect_refusal(command("init", 1, {"--join=abc"}), "not a ticket");
  EXPECT_EQ(init(1, "--join=" + ticket), ticket);
  EXPECT_EQ(folder::FolderView{folder_ / "host0/node0"}.identity(),
            folder::FolderView{folder_ / "host1/node1"}.identity());
  expect_refusal(command("init", 1, {"--join=" + ticket}), "overwrites nothing");

  fs::remove_all(folder_ / "host1");
  write_federation("params.stop_after = 1");
  expect_refusal(command("init", 1, {"--join=" + ticket}), "another plan");
}

TEST_F(Nodes, RunFromTheirPartsOfAPackWithoutTheFederationFile) {
  plan_cluster(3);
  ASSERT_EQ(start({"pack", "counting.toml", "--cluster=cluster.toml", "--out=pack"}).exit_code(), 0);
  fs::remove(folder_ / "counting.toml");
  const Arguments init{"init", "--pack=pack", "--cluster=cluster.toml", "--data=all", "--start-in=300ms"};
  fs::rename(folder_ / "pack/node1.part", folder_ / "aside");
  expect_refusal(init, "node1.part is missing");
  fs::copy(folder_ / "pack/node2.part", folder_ / "pack/node1.part");
  expect_refusal(init, "the part of another node");
  fs::rename(folder_ / "aside", folder_ / "pack/node1.part");
  ASSERT_EQ(start(init).exit_code(), 0);

  fs::remove_all(folder_ / "pack");
  for (NodeId number = 0; number < 3; ++number) {
    fs::remove(view(number).path() / "plan");  // Nothing but a client's question needs it.
    Arguments node{"node", "--cluster=cluster.toml", "--data=all", "--no-realtime",
                   fmt::format("--name=node{}", number)};
    if (number == 0) node.emplace_back("--module=" OTHER_MODULE);  // It is not run.
    start(node);
  }
  await_progress();
}

TEST_F(Nodes, SumUpTheirOwnHistoriesForOneCheckedReport) {
  create(4);
  std::vector<Program*> nodes;
  nodes.reserve(4);
  for (NodeId node = 0; node < 4; ++node) nodes.push_back(&run(node, {"--measure"}));
  for (const Program* node : nodes) node->await_text("ready on");
  await_progress();
  expect_refusal({"sum-up", "all/node0", "--out=early"}, "in use");
  ASSERT_EQ(start({"stop", "--cluster=cluster.toml"}).exit_code(), 0);
  for (NodeId node = 0; node < 4; ++node) {
    ASSERT_EQ(nodes[node]->exit_code(), 0);
    ASSERT_EQ(start({"sum-up", fmt::format("all/node{}", node), fmt::format("--out=s{}", node)}).exit_code(),
              0);
  }
  Program& verify = start({"verify", "all", "--stopped", "--json"});
  ASSERT_EQ(verify.exit_code(), 0);
  const auto checked = nlohmann::json::parse(verify.out()).at("messages_checked");

  const auto merge = [&](Arguments summaries) {
    summaries.insert(summaries.end(), {"--pack=all/node0", "--report=report.json"});
    summaries.insert(summaries.begin(), "merge");
    EXPECT_EQ(start(summaries).exit_code(), 0);
    return nlohmann::json::parse(read_text(folder_ / "report.json"));
  };
  const nlohmann::json whole = merge({"s0", "s1", "s2", "s3"});
  EXPECT_EQ(whole["verify"]["messages_checked"], checked);
  EXPECT_EQ(whole["stop_completed"], true);
  EXPECT_GT(whole["budgets"]["print"]["owed"], 0);
  EXPECT_EQ(whole["budgets"]["print"]["missing"], 0);
  EXPECT_EQ(whole["machines"]["each"].size(), 4);

  const nlohmann::json partial = merge({"s0", "s1", "s3"});
  EXPECT_EQ(partial["verify"]["messages_checked"], checked);
  EXPECT_EQ(partial["machines"]["missing"], nlohmann::json::array({"node2"}));
  expect_refusal({"merge", "s0", "s0", "--pack=all/node0"}, "two summaries of node0");
  expect_refusal({"merge", "cluster.toml", "--pack=all/node0"}, "cluster.toml is damaged");
}

TEST_F(Nodes, StartInAnyOrderAndExitAtTheAgreedStop) {
  write_federation("pin = 1");  // So that the first two cannot reach the stop alone.
  create(3);
  std::vector<Program*> nodes;
  for (const NodeId node : {2, 0, 1}) {
    nodes.push_back(&run(node, {"--stop-at=1s"}));
    nodes.back()->await_text("ready on");
  }
  nodes[0]->await_text("has stopped at 1s");
  for (Program* node : nodes) EXPECT_EQ(node->exit_code(), 0);
  EXPECT_EQ(sums_printed(), 101);
}

TEST_F(Nodes, OneRetiresAtSigtermAndIsReplacedAtAnotherAddress) {
  create(3);
  const auto nodes = run_three();
  nodes[1]->signal(SIGTERM);
  EXPECT_EQ(nodes[1]->exit_code(), 0);
  await_progress();

  fs::remove_all(folder_ / "all/node1");
  move(1);
  expect_refusal(command("node", 1), "init --replace");
  expect_refusal(command("init", 1, {"--join=" + ticket_}), "Use --replace");
  init(1, "--replace=" + ticket_);
  run(1).await_text("leads shard");
  await_progress();
}

TEST_F(Nodes, ADamagedLogIsSetAsideAndRefilled) {
  create(3);
  const auto nodes = run_three();
  nodes[0]->signal(SIGTERM);
  ASSERT_EQ(nodes[0]->exit_code(), 0);
  damage(0);
  Program& repaired = run(0);
  repaired.await_text("leads shard");
  EXPECT_THAT(repaired.err(), HasSubstr("set aside"));
  await_progress();
}

TEST_F(Nodes, DamageThatOnlyALaterReadFindsIsRepairedToo) {
  write_federation("timers.tick.period = \"1ms\"");
  create(3);
  const auto nodes = run_three();
  const Plan plan = view(0).load_plan();
  const ShardId shard = plan.placements[0].shard;
  const NodeId leader = plan.shards[shard].copies[0].node;
  await("an old segment", [&] { return segments(leader, shard).size() >= 4; });
  // If the others ran far ahead meanwhile, it would drop its whole log, with the damage, to catch up.
  const auto signal_others = [&](int number) {
    for (const Program* other : nodes) {
      if (other != nodes[leader]) other->signal(number);
    }
  };
  signal_others(SIGSTOP);
  nodes[leader]->signal(SIGTERM);
  ASSERT_EQ(nodes[leader]->exit_code(), 0);
  spoil(*segments(leader, shard).begin(), 16'384);

  Program& repaired = run(leader);
  repaired.await_text("ready on");
  signal_others(SIGCONT);
  repaired.await_text(fmt::format("leads shard {}", shard));
  // This makes the leader read the old segment.
  Program& reader = start({"tail", "counter.count", "--cluster=cluster.toml", "--from-start", "--count=500"});
  repaired.await_text("is damaged");
  repaired.await_text("no known damage any more");
  EXPECT_EQ(reader.exit_code(), 0) << reader.err();
  await_progress();
  repaired.signal(SIGTERM);
  EXPECT_EQ(repaired.exit_code(), 0);
  storage::LogReader log = view(leader).read_log(shard);
  EXPECT_EQ(log.first(), 1U);
  EXPECT_NO_THROW(while (log.next()){});
}

TEST_F(Nodes, ADamagedOnlyCopyHaltsTheNode) {
  create(1);
  Program& first = run(0);
  await_progress();
  first.signal(SIGINT);
  ASSERT_EQ(first.exit_code(), 0);
  damage(0);
  expect_refusal(command("node", 0), "no other copy");
}

TEST_F(Nodes, AVouchedDiskLetsTwoGoOnWithoutTheThird) {
  create(3);
  const auto nodes = run_three();
  for (Program* node : {nodes[0], nodes[1]}) {
    node->signal(SIGKILL);
    node->exit_code();
  }
  run(1, {"--vouch"});
  await_progress();
}

TEST_F(Nodes, AStartThatCannotWorkSaysWhy) {
  create(2);
  expect_refusal(command("node", 2), "no node named \"node2\"");
  run(0).await_text("ready on");
  expect_refusal(command("node", 0), "in use");

  const NodeSpec own = cluster_.nodes[1];
  cluster_.nodes[1].host = "192.0.2.1";  // Reserved for documentation; nothing is sent to it.
  write_cluster();
  expect_refusal(command("node", 1), "that needs certificates");

  cluster_.nodes[1] = own;
  write_cluster();
  expect_refusal(command("node", 1, {"--listen=192.0.2.1"}), "that needs certificates");

  const boost::asio::ip::tcp::acceptor squatter{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  cluster_.nodes[1].port = squatter.local_endpoint().port();
  write_cluster();
  expect_refusal(command("node", 1), "Address already in use");

  ASSERT_TRUE(fs::remove(folder_ / "host1/node1/modules"));
  expect_refusal({"node", "--name=node1", "--cluster=cluster.toml", "--data=host1"},
                 "once with its federation file");
  expect_refusal({"node", "--module", OTHER_MODULE, "--name=node1", "--cluster=cluster.toml", "--data=host1"},
                 "the type Adder is gone");
}

}  // namespace
}  // namespace tw::test
