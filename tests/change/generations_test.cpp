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

  void up(const std::string& length = "290ms") {
    expect_exit(0, {"up", "counting.toml", "--data=data", "--nodes=3", "--for=" + length, "--no-realtime"});
  }

  void change(const std::string& period = "5ms", const std::string& settings = "") {
    write_federation(fmt::format("timers.tick.period = \"{}\"", period));
    const std::string text = read_text(folder_ / "counting.toml");
    std::ofstream{folder_ / "counting.toml"} << settings << '\n' << text;
    expect_exit(0, {"change", "counting.toml", "--data=data"});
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

TEST_F(Generations, IncidentsSaysWhenDisksHaveLostOne) {
  up();
  change();
  up();
  remove_from({"node0"}, "generation-0");
  EXPECT_EQ(expect_exit(0, {"incidents", "data"}).err(), "");
  expect_exit(0, {"incidents", "data/node1"});
  remove_from({"node1"}, "generation-0");
  EXPECT_THAT(expect_exit(2, {"incidents", "data"}).err(), HasSubstr("generation-0 is gone from some"));
  remove_from({"node2"}, "generation-0");
  EXPECT_THAT(expect_exit(2, {"incidents", "data"}).err(),
              HasSubstr("none of these folders has generation-0"));

  change("4ms");
  expect_exit(2, {"incidents", "data"});
  EXPECT_EQ(expect_exit(0, of_generation("incidents", 1)).err(), "");
}

TEST_F(Generations, IncidentsTellsANodeThatNeverHadOneWhereToFindIt) {
  up();
  change();
  remove_from({"node0"}, "generation-0");
  EXPECT_THAT(expect_exit(2, {"incidents", "data/node0"}).err(), HasSubstr("give an older node's folder"));
  expect_exit(0, {"incidents", "data/node0", "data/node1", "data/node2"});
}

TEST_F(Generations, OneThatHasOutlivedItsRecordsMayGo) {
  up();
  change("5ms", "retention.incidents = \"1s\"");
  up();
  up("1500ms");
  remove_from({"node0", "node1", "node2"}, "generation-0");
  EXPECT_THAT(expect_exit(0, {"incidents", "data"}).err(), HasSubstr("generation-0"));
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
