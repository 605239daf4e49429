// `up` applies its file if that has changed since its last run, and never otherwise.

#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class UpLoop : public ProcessTest {
 protected:
  UpLoop() { put(".", 1); }

  void put(const std::string& place, int version, const std::string& more = "") const {
    fs::create_directory(folder_ / place);
    fs::copy_file(fmt::format(VERSIONS "/versions_{}.so", version), folder_ / place / "chain.so",
                  fs::copy_options::overwrite_existing);
    std::ofstream{folder_ / place / "chain.toml"} << R"(module = "chain.so"
federate.counter.type = "Counter"
federate.adder.type = "Adder"
federate.printer.type = "Printer"
connect = [{ from = "counter", to = "adder" }, { from = "adder", to = "printer" }]
)" << more;
  }

  Program& up() { return start({"up", "chain.toml", "--no-realtime"}); }

  /// The version that made the last sum, as module/versions.cpp has it.
  [[nodiscard]] std::uint64_t last_version() const {
    std::map<std::int64_t, std::uint64_t> sums{{-1, 0}};
    for (const Program& program : programs_) {
      std::istringstream lines{program.out()};
      for (std::string line, word; std::getline(lines, line) && !lines.eof();) {
        std::int64_t tag = 0;
        if (std::uint64_t sum = 0; std::istringstream{line} >> word >> tag >> sum && word == "sum")
          sums[tag] = sum;
      }
    }
    return sums.size() < 2 ? 0
                           : (sums.rbegin()->second - std::next(sums.rbegin())->second) / (sums.size() - 1);
  }

  /// Returns what it said.
  std::string end_with(Program& run, std::uint64_t version) {
    await("that version",
          [&] { return run.out().find("sum ") != std::string::npos && last_version() == version; });
    run.signal(SIGINT);
    EXPECT_EQ(run.exit_code(), 0);
    EXPECT_EQ(last_version(), version);
    return run.err();
  }
};

TEST_F(UpLoop, RunsAModuleThatWasRebuilt) {
  EXPECT_THAT(end_with(up(), 1), Not(HasSubstr("applied")));
  for (const int version : {2, 1}) {
    put(".", version);
    EXPECT_THAT(end_with(up(), version), HasSubstr("has changed since the last run, so it is applied"));
  }
}

TEST_F(UpLoop, DoesNotUndoAnApplyWithAFileThatMeansWhatItDid) {
  Program& first = up();
  first.await_text("sum ");
  put("desk", 2);
  ASSERT_EQ(
      start({"apply", "desk/chain.toml", "--cluster=tagwarden-data/cluster.toml", "--trial=0s"}).exit_code(),
      0);
  end_with(first, 2);
  const std::string file = read_text(folder_ / "chain.toml");
  std::ofstream{folder_ / "chain.toml"} << "# A remark.\n" << file;
  EXPECT_THAT(end_with(up(), 2), Not(HasSubstr("applied")));
}

TEST_F(UpLoop, MakesALiveEdit) {
  end_with(up(), 1);
  put(".", 1, "retention.replay_window = '7s'");
  Program& second = up();
  second.await_text("of the settings is in force");
  EXPECT_THAT(end_with(second, 1), HasSubstr("replay_window"));
}

TEST_F(UpLoop, FailsUntilTheFileCanBeApplied) {
  end_with(up(), 1);
  put(".", 4);
  for (int run = 0; run < 2; ++run) EXPECT_EQ(up().exit_code(), 1);
  put(".", 2);
  end_with(up(), 2);
}

}  // namespace
}  // namespace tw::test
