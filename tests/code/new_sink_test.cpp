// Rolling restarts that bring new code for a sink, in a module of its own.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view sink_federation = R"(
module = ["meter.py", "book.py"]
federate.meter.type = "Meter"
federate.book.type = "Book"
connect = [{ from = "meter.used", to = "book.used" }]
)";

constexpr std::string_view meter = R"(
import tagwarden as tw

class Meter(tw.Federate):
    tick = tw.Timer(period=10 * tw.ms)
    used = tw.Output(int)

    @tw.on(tick, writes=[used])
    def count(self):
        self.used.set(1)
)";

constexpr std::string_view book = R"(
import tagwarden as tw

class Book(tw.Sink):
    used = tw.Input(int)

    @tw.on(used)
    def note(self, used):
        {}
)";

class NewSink : public BooksTest {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "Python is not built with sanitizers";
#endif
    BooksTest::SetUp();
    write_cluster(3);
    put(".", "pass");
    ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(3);
    run_all();
    await_health();
  }

  void put(const std::string& host, std::string_view delivery) const {
    fs::create_directory(folder_ / host);
    write(host + "/books.toml", sink_federation);
    write(host + "/meter.py", meter);
    write(host + "/book.py", fmt::format(book, delivery));
  }

  std::string restart(int exit_code, const std::string& wait = "90s") {
    Program& restarting = command({"restart", "--wait=" + wait});
    EXPECT_EQ(restarting.exit_code(), exit_code) << restarting.out();
    return restarting.out();
  }
};

TEST_F(NewSink, OneThatFailsStopsTheRestartAndItsFixDoesNot) {
  put(".", "raise OSError('no such book')");
  EXPECT_THAT(restart(2, "20s"), HasSubstr("the sink book has begun to fail"));
  put(".", "pass");
  restart(0);
  await_health();
}

TEST_F(NewSink, IsTriedAtItsHomeBeforeTheRestartOfThatNodeEnds) {
  const json shards = output_of({"status", "--json"}).at(0).at("shards");
  put(".", "raise OSError('no such book')");
  const std::string home = shards.back().at("copies").at(0).at("node");
  Program& restarting = command({"restart", "--node=" + home, "--wait=20s"});
  EXPECT_EQ(restarting.exit_code(), 2);
  EXPECT_THAT(restarting.out(), HasSubstr("the sink book has begun to fail"));
}

TEST_F(NewSink, AHostThatLacksItFailsTheRestart) {
  put("missed", "pass");
  kill_node(0);
  nodes_[0] = &command({"node", "missed/books.toml", "--name=node0", "--no-realtime"});
  await_health();
  put(".", "return");
  EXPECT_THAT(restart(2), HasSubstr("have different modules"));
  put("missed", "return");
  restart(0);
}

}  // namespace
}  // namespace tw::test
