// The tools that read what a change has left behind.

#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

class Generations : public ProcessTest {
 protected:
  Program& expect_exit(int code, const Arguments& arguments) {
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), code) << program.out() << program.err();
    return program;
  }

  void up() {
    expect_exit(0, {"up", "counting.toml", "--data=data", "--nodes=3", "--for=290ms", "--no-realtime"});
  }

  void change() {
    write_federation("timers.tick.period = \"5ms\"");
    expect_exit(0, {"change", "counting.toml", "--data=data"});
  }

  void restore_node0(const std::string& from) const {
    fs::remove_all(folder_ / "data/node0");
    fs::copy(folder_ / from / "node0", folder_ / "data/node0", fs::copy_options::recursive);
  }

  void remove_from(const std::vector<std::string>& nodes, const std::string& name) const {
    for (const std::string& node : nodes) ASSERT_GT(fs::remove_all(folder_ / "data" / node / name), 0);
  }

  static Arguments of_generation(const std::string& command, int generation) {
    Arguments arguments{command};
    for (int node = 0; node < 3; ++node)
      arguments.push_back(fmt::format("data/node{}/generation-{}", node, generation));
    return arguments;
  }
};

TEST_F(Generations, IncidentsMissesNothingOnANodeThatAChangeAdded) {
  for (const std::string copies : {"1", "3"}) {
    fs::remove_all(folder_ / "data");
    expect_exit(0, {"up", "counting.toml", "--data=data", "--nodes=3", "--copies=" + copies, "--for=50ms",
                    "--no-realtime"});
    expect_exit(0, {"change", "counting.toml", "--data=data", "--nodes=8"});
    for (int node = 3; node < 8; ++node) expect_exit(0, {"incidents", fmt::format("data/node{}", node)});
  }
}

/// The runs since a backup, at home and elsewhere. Each adds a term, so the tried log is behind, level or
/// ahead.
class TriedElsewhere : public Generations, public testing::WithParamInterface<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(Generations, TriedElsewhere,
                         testing::Values(std::pair{4, 1}, std::pair{1, 1}, std::pair{1, 6}));

TEST_P(TriedElsewhere, NoneStartsFromSuchABackup) {
  up();
  for (const char* name : {"backup", "bench"})
    fs::copy(folder_ / "data", folder_ / name, fs::copy_options::recursive);
  for (int run = 0; run < GetParam().first; ++run) up();
  for (int run = 0; run < GetParam().second; ++run)
    expect_exit(0, {"up", "counting.toml", "--data=bench", "--nodes=3", "--for=290ms", "--no-realtime"});

  restore_node0("bench");
  write_federation("timers.tick.period = \"5ms\"");
  Program& refused = start({"change", "counting.toml", "--data=data"});
  ASSERT_NE(refused.exit_code(), 0);
  EXPECT_THAT(refused.out(), HasSubstr("no other disk knows the run that wrote the log of node0"));

  restore_node0("backup");
  change();
}

TEST_F(Generations, NorWithoutTheThirdDiskThatWouldTell) {
  up();
  for (const char* name : {"backup", "bench"})
    fs::copy(folder_ / "data", folder_ / name, fs::copy_options::recursive);
  expect_exit(0, {"up", "counting.toml", "--data=bench", "--nodes=3", "--for=290ms", "--no-realtime"});

  restore_node0("bench");
  fs::remove_all(folder_ / "data/node2");
  write_federation("timers.tick.period = \"5ms\"");
  const Arguments without{"change", "counting.toml", "--data=data", "--without=node2"};
  EXPECT_THAT(expect_exit(2, without).out(),
              HasSubstr("no other disk knows the run that wrote the log of node0"));

  restore_node0("backup");
  expect_exit(0, without);
}

TEST_F(Generations, ReplayFindsTheirCodeAndDoesNotTakeItsLackForADifference) {
  up();
  change();
  EXPECT_THAT(expect_exit(0, of_generation("replay", 0)).out(), HasSubstr("0 of 2 federates differ"));
  remove_from({"node0", "node1", "node2"}, "code");
  const Program& replay = expect_exit(1, of_generation("replay", 0));
  EXPECT_THAT(replay.out(), HasSubstr("0 of 0 federates differ"));
  EXPECT_THAT(replay.err(), HasSubstr("--module"));
}

}  // namespace
}  // namespace tw::test
