// What a node trusts after it has replaced its own process, and when an operator is told to go ahead.

#include "clients/fixture.hpp"
#include "config/load.hpp"
#include "operate/drain.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

class Trust : public BooksTest {
 protected:
  [[nodiscard]] fs::path data(const std::string& node) const { return folder_ / "tagwarden-data" / node; }

  /// Charges are confirmed after node 1's backup, and then its peers die.
  void leave_node_1_alone(bool vouched = false) {
    launch(3);
    kill_node(1);
    fs::copy(data("node1"), folder_ / "backup", fs::copy_options::recursive);
    vouched ? vouch_for(1) : run_node(1);
    await_health();
    kill_node(2);
    charge(*connect().publisher(), 1, 3);
    kill_node(0);
  }

  void put_backup_under_node_1() const {
    fs::rename(data("node1"), folder_ / "aside");
    fs::rename(folder_ / "backup", data("node1"));
  }

  /// Returns the role of its copy of shard 0 in the new process.
  std::string role_after_restart_of_node_1() {
    client::Operator federation{{addresses_[1]}, {.timeout = long_enough}};
    operate::Neighbourhood around{federation, "node1", {}};
    const std::uint64_t before = around.look().process;
    try {
      around.restart(before);
    } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): it may leave before its answer does.
    }
    std::string role;
    await("the new process", [&] {
      const client::Survey survey = federation.survey();
      const client::CopyState& copy = *survey.shards[0].copy_on(1);
      if (survey.nodes[1].process != before && copy.status) role = copy.status->role;
      return !role.empty();
    });
    return role;
  }
};

TEST_F(Trust, ARestartKeepsTheLogThatItLeft) {
  leave_node_1_alone();
  EXPECT_NE(role_after_restart_of_node_1(), "recovering");
}

TEST_F(Trust, ButNotABackupThatWasPutInItsPlace) {
  leave_node_1_alone();
  put_backup_under_node_1();
  EXPECT_EQ(role_after_restart_of_node_1(), "recovering");
}

TEST_F(Trust, NorDoesAVouchOutlastItsStart) {
  leave_node_1_alone(true);
  put_backup_under_node_1();
  EXPECT_EQ(role_after_restart_of_node_1(), "recovering");
}

TEST_F(Trust, AReplacementElsewhereIsFoundByClientsAndEndsTheHostThatItReplaced) {
  launch(3);
  Client client{{addresses_[1]}, {.timeout = long_enough}};
  charge(*client.publisher(), 1, 3);
  Program& old = *nodes_[0];
  old.signal(SIGSTOP);
  const std::string said = old.err();
  const std::size_t from = said.find("ticket is ") + 10;
  const std::string ticket = said.substr(from, said.find('\n', from) - from);

  const Cluster original = config::read_cluster(folder_ / "cluster.toml");
  Cluster moved = original;
  moved.nodes[0].port = ports_.emplace_back(io_).number();
  write("cluster.toml", config::cluster_file_text(moved));
  ASSERT_EQ(command({"init", "books.toml", "--data=spare", "--name=node0", "--replace", ticket}).exit_code(),
            0);
  nodes_[0] = &command({"node", "books.toml", "--data=spare", "--name=node0", "--no-realtime"});
  nodes_[0]->await_text("leads shard");
  charge(*client.publisher(), 4, 6);

  old.signal(SIGCONT);
  EXPECT_EQ(old.exit_code(), 1);
  EXPECT_THAT(old.err(), HasSubstr("another process has taken the place of node0"));
  EXPECT_TRUE(fs::exists(data("node0") / "superseded"));
  charge(*client.publisher(), 7, 9);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 9);

  // The old host takes its place back, whichever end of each link calls first.
  kill_node(0);
  fs::remove(data("node0") / "superseded");
  write("cluster.toml", config::cluster_file_text(original));
  run_node(0);
  nodes_[0]->await_text("leads shard");
  for (const NodeId node : {1U, 2U}) {
    await("its address", [&] {
      client::Operator federation{{addresses_[node]}, {.timeout = long_enough}};
      return federation.outline().nodes[0].entry.port == original.nodes[0].port;
    });
  }
}

TEST_F(Trust, NoGoAheadIsGivenForTheDiskOfAnOnlyCopy) {
  copies_ = 1;
  launch(3);
  Program& any = command({"status", "--copies"});
  EXPECT_EQ(any.exit_code(), 2);
  EXPECT_THAT(any.err(), HasSubstr("has the only copy of shard 0"));
  const json shards = output_of({"status", "--json"}).at(0)["shards"];
  for (const char* node : {"node0", "node1", "node2"}) {
    const bool has_one =
        std::ranges::any_of(shards, [&](const json& shard) { return shard["leader"] == node; });
    EXPECT_EQ(command({"status", "--copies", "--disk-of", node}).exit_code(), has_one ? 2 : 0);
  }
}

TEST_F(Trust, NoGoAheadIsGivenOnceARunningNodesFolderIsGone) {
  launch(3);
  fs::rename(data("node2"), folder_ / "cleared");
  EXPECT_EQ(command({"status", "--copies"}).exit_code(), 2);
}

TEST_F(Trust, NoGoAheadIsGivenOnceARunningNodesFilesAreGone) {
  launch(3);
  for (const fs::path& file : std::vector<fs::path>{fs::directory_iterator{data("node2") / "shard-0"}, {}})
    fs::remove(file);
  EXPECT_EQ(command({"status", "--copies"}).exit_code(), 2);
}

TEST_F(Trust, ANodeIsNotRestartedIfAnotherDiedDuringItsTrial) {
  launch(3);
  Program& restart = command({"restart", "--node=node0", "--trial=15s", "--wait=10s"});
  await("the handover", [&] {
    Program& status = command({"status", "--json"});
    status.exit_code();
    return std::ranges::all_of(json::parse(status.out())["shards"], [](const json& shard) {
      return shard["leader"].is_string() && shard["leader"] != "node0";
    });
  });
  std::this_thread::sleep_for(1s);  // Any moment will do, but only one in the trial tests the last look.
  kill_node(1);
  EXPECT_EQ(restart.exit_code(), 2);
  EXPECT_THAT(restart.out(), HasSubstr("on node1 is unreachable"));
  EXPECT_THAT(nodes_[0]->err(), testing::Not(HasSubstr("restarting")));
}

}  // namespace
}  // namespace tw::test
