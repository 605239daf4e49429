#include <nlohmann/json.hpp>

#include "process/harness.hpp"
#include "storage/log_reader.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

class Up : public ProcessTest {
 protected:
  static Arguments command(Arguments options) {
    options.insert(options.begin(),
                   {"up", "counting.toml", "--data=data", "--no-realtime", "--report=report.json"});
    return options;
  }

  Program& up(const Arguments& options) { return start(command(options)); }

  [[nodiscard]] nlohmann::json report() const {
    return nlohmann::json::parse(read_text(folder_ / "report.json"));
  }

  static std::vector<pid_t> children(const Program& parent) {
    std::ifstream list{fmt::format("/proc/{0}/task/{0}/children", parent.pid())};
    return {std::istream_iterator<pid_t>{list}, {}};
  }
};

TEST_F(Up, RunsExactlyAsLongAsAskedAndGoesOnFromThere) {
  Program& first = up({"--nodes=3", "--for=500ms", "--verify"});
  ASSERT_EQ(first.exit_code(), 0);
  EXPECT_THAT(first.err(), HasSubstr("Stopped at tag 500ms"));
  EXPECT_EQ(sums_printed(), 51);
  EXPECT_EQ(report()["budgets"]["print"]["owed"].is_number(), true);
  EXPECT_GT(report()["verify"]["messages_checked"], 100);
  EXPECT_GT(report()["copy_bytes"], 0);
  EXPECT_GT(report()["peak_rss_mib"], 0);

  ASSERT_EQ(up({"--for=500ms", "--verify"}).exit_code(), 0);
  EXPECT_THAT(sums_printed(), testing::AnyOf(101, 102)) << "no ticks between the runs";
  EXPECT_EQ(report()["nodes"], 3);
}

TEST_F(Up, NothingIsTrimmedAheadOfACheckThatHasFallenBehind) {
  const std::string federation = read_text(folder_ / "counting.toml");
  std::ofstream{folder_ / "counting.toml"} << "retention.replay_window = \"1ms\"\n"
                                           << federation
                                           << "[federate.crowd]\ntype = \"Counter\"\ncount = 200\n";
  // On a slow host the crowd leaves a backlog, which the stop must wait for.
  Program& run = up({"--nodes=3", "--verify", "--stop-timeout=1h"});
  await("some sums", [&] { return sums_printed() > 10; });
  const auto trimmed = [&] {
    try {
      return std::ranges::any_of(fs::directory_iterator{folder_ / "data/node0"}, [](const fs::path& log) {
        return log.filename().string().starts_with("shard-") && !log.has_extension() &&
               storage::LogReader{log}.first() > 1;
      });
    } catch (const Error&) {
      return false;  // It changed while it was opened.
    }
  };
  run.signal(SIGSTOP);
  const std::uint64_t before = sums_printed();
  await("several rounds of snapshots", [&] { return sums_printed() > before + 500; });
  run.signal(SIGCONT);
  await("trimming to go on", trimmed);
  run.signal(SIGINT);
  EXPECT_EQ(run.exit_code(), 0);
  EXPECT_EQ(report()["history_complete"], true);
}

TEST_F(Up, KeepsTheHopThatItWasGiven) {
  ASSERT_EQ(up({"--nodes=2", "--for=100ms", "--hop=7ms"}).exit_code(), 0);
  ASSERT_EQ(up({"--for=100ms"}).exit_code(), 0);
  EXPECT_THAT(read_text(folder_ / "data/cluster.toml"), HasSubstr("hop = \"7ms\""));
}

TEST_F(Up, DealsItsNodesIntoRacksAndKeepsThem) {
  ASSERT_EQ(up({"--nodes=4", "--racks=3", "--for=100ms"}).exit_code(), 0);
  ASSERT_EQ(up({"--for=100ms"}).exit_code(), 0);
  std::vector<std::string> racks;
  std::istringstream lines{read_text(folder_ / "data/cluster.toml")};
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("rack = ")) racks.push_back(line.substr(8, 5));
  }
  EXPECT_THAT(racks, testing::ElementsAre("rack0", "rack1", "rack2", "rack0"));
}

TEST_F(Up, StopsCleanlyAtCtrlC) {
  Program& run = up({"--nodes=2"});
  await("some sums", [&] { return sums_printed() > 10; });
  expect_refusal({"up", "counting.toml", "--data=data"}, "in use by another");
  run.signal(SIGINT);
  EXPECT_EQ(run.exit_code(), 0);
  const std::int64_t stopped_ns = report()["stopped_ns"];
  EXPECT_EQ(sums_printed(), stopped_ns / 10'000'000 + 1);
}

TEST_F(Up, StopsWhenAFederateAsks) {
  write_federation("params.stop_after = 20");
  EXPECT_EQ(up({"--nodes=3"}).exit_code(), 0);
  EXPECT_EQ(sums_printed(), 20) << "no other shard can pass the asker";
}

TEST_F(Up, NodesDieWithItAndTheNextRunLosesNothing) {
  Program& run = up({"--nodes=3"});
  await("some sums", [&] { return sums_printed() > 10; });
  const std::vector<pid_t> nodes = children(run);
  ASSERT_EQ(nodes.size(), 3);
  run.signal(SIGKILL);
  run.exit_code();
  for (const pid_t node : nodes) {
    await("a node's end", [&] { return read_text(fmt::format("/proc/{}/cmdline", node)).empty(); });
  }
  const std::uint64_t before = sums_printed();
  ASSERT_EQ(up({"--for=200ms"}).exit_code(), 0);
  EXPECT_GT(sums_printed(), before + 20);
}

TEST_F(Up, ANodeThatFailsMakesTheRunFail) {
  Program& run = up({"--nodes=3"});
  await("some sums", [&] { return sums_printed() > 10; });
  ::kill(children(run).at(1), SIGKILL);
  run.await_text("node1 failed with signal 9");
  const std::uint64_t before = sums_printed();
  await("the other two to go on", [&] { return sums_printed() > before + 20; });
  run.signal(SIGINT);
  EXPECT_EQ(run.exit_code(), 1);
}

TEST_F(Up, AShardThatCannotAgreeMakesTheEndAnOutageAndIsNamed) {
  Program& run =
      up({"--nodes=3", "--copies=1", "--for=1s", "--stop-timeout=2s", "--fault=at=500ms,node=1,kill=1h"});
  EXPECT_EQ(run.exit_code(), 2);
  EXPECT_THAT(run.err(), testing::ContainsRegex("Ended as an outage.*\n  shard [0-9]"));
}

TEST_F(Up, ReplacesNoFileOfTheUsers) {
  const Arguments here{"up", "counting.toml", "--data=.", "--for=100ms"};
  fs::create_directories(folder_ / "releases/1.0");
  expect_refusal(here, "would replace ./releases");
  EXPECT_TRUE(fs::remove(folder_ / "releases/1.0") && fs::remove(folder_ / "releases"));
  const std::string hosts = "[[node]]\nname = 'quay'\nhost = 'quay.example'\nport = 7400\n";
  std::ofstream{folder_ / "cluster.toml"} << hosts;
  expect_refusal(here, "would replace ./cluster.toml");
  EXPECT_EQ(read_text(folder_ / "cluster.toml"), hosts);
}

TEST_F(Up, RefusesWhatDoesNotFit) {
  expect_refusal(command({"--fault=at=1s,node=4,kill=1s"}), "node= takes all or a number");
  expect_refusal(command({"--for=soon"}), "--for");
  ASSERT_EQ(up({"--nodes=2", "--for=0s"}).exit_code(), 0);
  expect_refusal(command({"--nodes=3"}), "node added: node2");
  write_federation("timers.tick.period = \"20ms\"");
  expect_refusal(command({}), "counter has a change in its timers");
}

/// A wipe waits until the nodes are ready, so no fixed length of run is sure to hold it.
TEST_F(Up, GivesEverySumAndBreaksNoPromiseThroughAWipe) {
  Program& run = up({"--nodes=3", "--verify", "--fault=at=500ms,node=2,wipe=300ms"});
  run.await_text("node2 is killed and loses its disk");
  run.await_text("node2 starts again");
  const std::uint64_t before = sums_printed();
  await("more sums", [&] { return sums_printed() > before + 120; });
  run.signal(SIGINT);
  ASSERT_EQ(run.exit_code(), 0);
  EXPECT_EQ(sums_printed(), report()["stopped_ns"].get<std::int64_t>() / 10'000'000 + 1);
  EXPECT_EQ(report()["verify"]["violations"], 0);
}

TEST_F(Up, DoesNotPassARehearsalWithoutItsWipe) {
  Program& run = up({"--nodes=3", "--for=200ms", "--fault=at=100ms,node=2,wipe=10ms"});
  run.await_text("Watch it at");
  run.signal(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds{2});
  run.signal(SIGCONT);
  const int code = run.exit_code();
  const bool wiped = run.err().find("loses its disk") != std::string::npos;
  EXPECT_TRUE(wiped || (code == 1 && run.err().find("ended before its wipe") != std::string::npos));
}

TEST_F(Up, NothingIsReleasedSoonerThanASlowSync) {
  ASSERT_EQ(up({"--for=1s", "--fault=at=0s,node=0,sync=150ms"}).exit_code(), 0);
  EXPECT_EQ(sums_printed(), 101);
  EXPECT_GE(report()["budgets"]["print"]["p50_ms"], 150);
}

TEST_F(Up, AStarvedNodeIsStoppedAgainAndAgainAndStillGivesEverySum) {
  Program& run = up({"--fault=at=0s,node=0,starve=70%"});
  run.await_text("node0 is starved");
  const std::string stat = fmt::format("/proc/{}/stat", children(run).at(0));
  for (int turn = 0; turn < 10; ++turn) {
    await("a stop or its end",
          [&] { return (read_text(stat).find(") T ") == std::string::npos) == (turn % 2 == 1); });
  }
  await("some sums", [&] { return sums_printed() > 10; });
  run.signal(SIGINT);
  EXPECT_EQ(run.exit_code(), 0);
  const std::int64_t stopped_ns = report()["stopped_ns"];
  EXPECT_EQ(sums_printed(), stopped_ns / 10'000'000 + 1);
}

struct Rehearsal {
  std::string name;
  Arguments options;
};

void PrintTo(const Rehearsal& rehearsal, std::ostream* out) { *out << rehearsal.name; }

class UpWithFaults : public Up, public testing::WithParamInterface<Rehearsal> {};

TEST_P(UpWithFaults, GivesEverySumAndBreaksNoPromise) {
  Arguments options = GetParam().options;
  options.insert(options.end(), {"--nodes=3", "--for=2s", "--verify"});
  ASSERT_EQ(up(options).exit_code(), 0);
  EXPECT_EQ(sums_printed(), 201);
  EXPECT_EQ(report()["verify"]["violations"], 0);
}

INSTANTIATE_TEST_SUITE_P(
    Each, UpWithFaults,
    testing::Values(
        Rehearsal{"pause", {"--fault=at=500ms,node=0,pause=300ms", "--fault=at=1s,node=all,pause=300ms"}},
        Rehearsal{"kill", {"--fault=at=500ms,node=1,kill=300ms"}},
        Rehearsal{"kill_all", {"--fault=at=500ms,node=all,kill=100ms"}},
        Rehearsal{"kill_only_copy", {"--copies=1", "--fault=at=500ms,node=1,kill=300ms"}},
        Rehearsal{"cut", {"--fault=at=500ms,node=0,cut=1s"}},
        Rehearsal{"cut_only_copy", {"--copies=1", "--fault=at=500ms,node=0,cut=1s"}},
        Rehearsal{"bad_network", {"--fault=at=0s,node=all,loss=5%", "--fault=at=0s,node=all,delay=2ms"}},
        Rehearsal{"skew", {"--fault=at=0s,node=0,skew=4ms", "--fault=at=1s,node=1,skew=-1s,for=500ms"}},
        Rehearsal{"slow_disk", {"--fault=at=500ms,node=all,sync=10ms,for=1s"}},
        Rehearsal{"starved",
                  {"--fault=at=200ms,node=1,starve=70%,for=1s", "--fault=at=500ms,node=1,kill=300ms"}},
        Rehearsal{"late_federate", {"--fault=at=500ms,federates=counter,delay=60ms,for=1s"}}));

}  // namespace
}  // namespace tw::test
