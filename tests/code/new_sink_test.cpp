// New code for a sink, in a module of its own.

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

  std::string apply(int exit_code) {
    Program& applying = command({"apply", "books.toml", exit_code == 0 ? "--trial=0s" : "--trial=2s"});
    EXPECT_EQ(applying.exit_code(), exit_code) << applying.out();
    return applying.out();
  }
};

TEST_F(NewSink, OneThatFailsGoesBackAndItsFixDoesNot) {
  put(".", "raise OSError('no such book')");
  EXPECT_THAT(apply(2), HasSubstr("the sink book has begun to fail"));
  put(".", "return");
  apply(0);
  await_health();
}

TEST_F(NewSink, IsNotBroughtByARestart) {
  put(".", "raise OSError('no such book')");
  Program& restarting = command({"restart"});
  EXPECT_EQ(restarting.exit_code(), 0) << restarting.out();
  EXPECT_THAT(restarting.err(), HasSubstr("book.py on node0, node1, node2 differs from the code in force"));
  EXPECT_THAT(restarting.err(), testing::Not(HasSubstr("meter.py")));
}

TEST_F(NewSink, RunsOnAHostThatLacksIt) {
  put("missed", "pass");
  put(".", "print('new book', flush=True)");
  apply(0);
  for (NodeId node = 0; node < 3; ++node) {
    kill_node(node);
    nodes_[node] =
        &command({"node", "missed/books.toml", fmt::format("--name=node{}", node), "--no-realtime"});
  }
  await("the new sink", [&] {
    return std::ranges::any_of(nodes_,
                               [](const Program* node) { return node->out().starts_with("new book"); });
  });
}

}  // namespace
}  // namespace tw::test
