// Stops whose operator dies, and clocks that are wrong, on real processes.

#include <nlohmann/json.hpp>

#include "config/load.hpp"
#include "launch/reserved_port.hpp"
#include "process/harness.hpp"

namespace tw::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Running : public ProcessTest {
 protected:
  void create(std::uint32_t nodes, std::uint32_t copies) {
    Cluster cluster = config::local_cluster(nodes);
    cluster.copies = copies;
    for (NodeSpec& node : cluster.nodes) node.port = ports_.emplace_back(io_).number();
    std::ofstream{folder_ / "cluster.toml"} << config::cluster_file_text(cluster);
    ASSERT_EQ(start({"init", "counting.toml", "--cluster=cluster.toml", "--start-in=300ms"}).exit_code(), 0);
    nodes_.resize(nodes);
  }

  void run(NodeId node, Arguments options = {}) {
    options.insert(options.begin(), {"node", "counting.toml", "--cluster=cluster.toml", "--no-realtime",
                                     fmt::format("--name=node{}", node)});
    nodes_[node] = &start(options);
  }

  void run_all(const Arguments& options = {}) {
    for (NodeId node = 0; node < nodes_.size(); ++node) run(node, options);
    await_progress();
  }

  static void kill(Program& program) {
    program.signal(SIGKILL);
    program.exit_code();
  }

  void kill_all() {
    for (Program* node : nodes_) kill(*node);
  }

  void await_progress() {
    const std::uint64_t before = sums_printed();
    await("more sums", [&] { return sums_printed() > before + 30; });
  }

  nlohmann::json shards() {
    Program& status = start({"status", "--cluster=cluster.toml", "--json"});
    status.exit_code();
    return nlohmann::json::parse(status.out()).at("shards");
  }

  /// Of all that have been printed.
  [[nodiscard]] Time last_tag() const {
    Time last{};
    for (const Program& program : programs_) {
      std::istringstream lines{program.out()};
      for (std::string line, word; std::getline(lines, line);) {
        if (std::int64_t tag = 0; std::istringstream{line} >> word >> tag && word == "sum")
          last = std::max(last, Time{tag});
      }
    }
    return last;
  }

  /// A federate in it waits for a silent client, so no stop can end until `end_stream`, however slow the test
  /// is.
  void create_with_a_silent_client() {
    std::ofstream{folder_ / "counting.toml", std::ios::app} << R"(
[ingress.door]
tags = "client"
[federate.porter]
type = "Porter"
[[connect]]
from = "door"
to = "porter"
)";
    create(3, 3);
  }

  void end_stream() {
    std::ofstream{folder_ / "end.json"} << R"({"port": "door", "end": true})" << '\n';
    EXPECT_EQ(start({"publish", "--cluster=cluster.toml", "--input=end.json", "--timeout=90s"}).exit_code(),
              0);
  }

  /// Returns its tag, once every shard has it.
  Time begin_stop_and_die() {
    Program& stop = start({"stop", "--cluster=cluster.toml", "--timeout=1h",
                           fmt::format("--at={}ns", (last_tag() + 2s).count())});
    nlohmann::json tag;
    await("every shard to have the stop", [&] {
      const nlohmann::json all = shards();
      tag = all.at(0).value("stop", nlohmann::json{});
      return !tag.is_null() && std::ranges::all_of(all, [&](const auto& shard) {
        return shard.value("stop", nlohmann::json{}) == tag;
      });
    });
    kill(stop);
    return Time{tag.at("time_ns").get<std::int64_t>()};
  }

  void stop() { EXPECT_EQ(start({"stop", "--cluster=cluster.toml"}).exit_code(), 0); }

  boost::asio::io_context io_;
  std::vector<launch::ReservedPort> ports_;
  std::vector<Program*> nodes_;
};

TEST_F(Running, AStopThatWasKilledWithAllTheNodesIsOverAtTheNextStart) {
  create_with_a_silent_client();
  run_all();
  const Time tag = begin_stop_and_die();
  kill_all();
  run_all();
  await("sums past the stop", [&] { return last_tag() > tag + 100ms; });
  end_stream();
  stop();
}

TEST_F(Running, AStopThatWasKilledAloneEndsByItself) {
  create_with_a_silent_client();
  run_all();
  const Time tag = begin_stop_and_die();
  await("sums past the stop", [&] { return last_tag() > tag + 100ms; });
  end_stream();
  stop();
}

TEST_F(Running, WhenStopReturnsEveryNodeHasLetGoOfItsFolder) {
  create(3, 3);
  run_all();
  await("every copy", [&] { return start({"status", "--cluster=cluster.toml"}).exit_code() == 0; });
  const std::string line =
      fmt::format("'{0}' stop --cluster=cluster.toml && '{0}' change counting.toml --copies=2", TAGWARDEN);
  boost::process::child shell{"/bin/sh", "-c", line, boost::process::start_dir = folder_.string()};
  shell.wait();
  EXPECT_EQ(shell.exit_code(), 0);
}

TEST_F(Running, ALoneNodeGoesOnAfterARunWithItsClockAnHourAhead) {
  create(1, 1);
  run_all();
  stop();
  run_all({"--fault=at=0s,node=0,skew=1h"});
  ASSERT_GT(last_tag(), 1h);
  kill_all();
  run_all();
  nodes_[0]->await_text("ahead of its host's clock");
  stop();

  const std::uint64_t before = sums_printed();
  Program& up = start({"up", "counting.toml", "--for=500ms", "--no-realtime", "--verify"});
  EXPECT_EQ(up.exit_code(), 0);
  EXPECT_THAT(up.err(), HasSubstr("ahead of this machine's clock"));
  EXPECT_THAT(sums_printed() - before, testing::AnyOf(50, 51));
}

TEST_F(Running, ALoneNodeGoesOnAcrossAStepBack) {
  create(1, 1);
  run_all({"--fault=at=2s,node=0,skew=-1h"});
  await("sums after the step", [&] { return last_tag() > 3s; });
  stop();
}

TEST_F(Running, ANodeThatStartsWithItsClockFarBehindStandsAsideAndIsNamed) {
  create(3, 3);
  run_all();
  kill(*nodes_[2]);
  run(2, {"--fault=at=0s,node=2,skew=-1h"});
  nodes_[2]->await_text("so it does no work");
  nodes_[0]->await_text("clock alarm: node2");
  Program& status = start({"status", "--cluster=cluster.toml"});
  EXPECT_EQ(status.exit_code(), 2);
  EXPECT_THAT(status.out(), HasSubstr("CLOCK FAR OFF: node2"));
  kill(*nodes_[2]);
  run(2);
  nodes_[0]->await_text("clock alarm over: node2");
  stop();
}

TEST_F(Running, ANodeWithOneCopyAndAClockAnHourAheadMakesNoTagOfIt) {
  create(3, 1);
  run_all();
  for (NodeId node = 0; node < 3; ++node) {
    kill(*nodes_[node]);
    run(node, {fmt::format("--fault=at=0s,node={},skew=1h", node)});
    nodes_[node]->await_text("set both clocks");
    EXPECT_THAT(nodes_[node]->err(), testing::Not(HasSubstr("leads shard")));
    kill(*nodes_[node]);
    run(node);
    await_progress();
  }
  stop();
  EXPECT_LT(last_tag(), 30min);
}

}  // namespace
}  // namespace tw::test
