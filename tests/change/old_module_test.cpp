// `change --old-module`, where the old code and the new bring along different files of the same name.

#include "process/harness.hpp"
#include "process/python_counter.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

constexpr std::string_view python_adder = R"(
import rates

class Adder(tw.Federate):
    @dataclass
    class State:
        sum: int = 0
    count = tw.Input(int)
    sum = tw.Output(int)

    @tw.on(count, writes=[sum])
    def add(self, number):
        if number == 10:
            raise ValueError("a bug")
        self.state.sum += UNIT * rates.WEIGHT * number
        self.sum.set(self.state.sum)
)";

class OldModule : public ProcessTest {
 protected:
  void write_chain(const std::string& module, const std::string& period) const {
    std::ofstream{folder_ / "chain.toml"} << fmt::format(R"(
      module = "{}"
      federate.counter = {{ type = "Counter", timers.tick.period = "{}" }}
      federate.adder.type = "Adder"
      subscriber.books.from = "adder.sum"
      connect = [{{ from = "counter", to = "adder" }}])",
                                                         module, period);
  }

  void expect_that_only_the_old_code_replays(const std::string& old_module, const std::string& new_module) {
    write_chain(old_module, "10ms");
    Program& running = start({"up", "chain.toml", "--data=data", "--nodes=1", "--for=200ms",
                              "--stop-timeout=5s", "--no-realtime"});
    running.await_text("a bug");
    running.exit_code();
    ASSERT_GT(fs::remove_all(folder_ / "data/node0/code"), 0U);

    write_chain(new_module, "20ms");
    Program& without = start({"change", "chain.toml", "--data=data"});
    EXPECT_EQ(without.exit_code(), 2);
    EXPECT_THAT(without.out(), HasSubstr("the state of adder: it replays differently"));
    expect_refusal({"change", "chain.toml", "--data=data", "--old-module=missing.so"}, "missing.so");
    Program& with = start({"change", "chain.toml", "--data=data", "--old-module=" + old_module});
    EXPECT_EQ(with.exit_code(), 0) << with.out();
    EXPECT_THAT(with.out(), HasSubstr("Changed."));
  }
};

TEST_F(OldModule, RunsWithItsOwnLibrary) {
  expect_that_only_the_old_code_replays(WEIGHTED "1/weighted_1.so", WEIGHTED "2/weighted_2.so");
}

TEST_F(OldModule, RunsWithItsOwnPythonFilesAndData) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  for (const auto& [version, factor] : {std::pair{"old", 1}, {"new", 2}}) {
    fs::create_directory(folder_ / version);
    std::ofstream{folder_ / version / "chain.py"} << python_counter_with(python_adder);
    std::ofstream{folder_ / version / "rates.py"} << "WEIGHT = " << factor;
    std::ofstream{folder_ / version / "unit.txt"} << factor;
  }
  expect_that_only_the_old_code_replays("old/chain.py", "new/chain.py");
}

}  // namespace
}  // namespace tw::test
