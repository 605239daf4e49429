// `sum-up` and `merge` over folders that have had several runs.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view pair = R"(
federate.counter = { type = "Counter", pin = 0, copies = 1 }
federate.adder = { type = "Adder", pin = 1, copies = 1 }
federate.printer = { type = "Printer", pin = 1, copies = 1 }
connect = [{ from = "counter", to = "adder" }, { from = "adder", to = "printer" }]
budget.print = { federates = "printer", within = "1s" }
retention.replay_window = "forever"
)";

class Merge : public BooksTest {
 protected:
  Merge() {
    module_ = COUNTING_MODULE;
    create(2, pair);
  }

  void run_and_stop(bool measure = true) {
    const std::uint64_t before = sums_printed();
    for (NodeId node = 0; node < 2; ++node) {
      Arguments arguments{"node", "books.toml", fmt::format("--name=node{}", node), "--no-realtime"};
      if (measure) arguments.emplace_back("--measure");
      nodes_[node] = &command(arguments);
    }
    await("more sums", [&] { return sums_printed() > before + 30; });
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    for (Program* node : nodes_) ASSERT_EQ(node->exit_code(), 0);
  }

  json merge(int exit_code) {
    for (const std::string node : {"node0", "node1"})
      EXPECT_EQ(start({"sum-up", "tagwarden-data/" + node, "--out=" + node}).exit_code(), 0);
    Program& merging =
        start({"merge", "node0", "node1", "--pack=tagwarden-data/node0", "--report=report.json"});
    EXPECT_EQ(merging.exit_code(), exit_code) << merging.out();
    return json::parse(read_text(folder_ / "report.json"));
  }
};

TEST_F(Merge, ComparesTheLinksOfAFederationThatHasBeenChanged) {
  run_and_stop();
  write("books.toml",
        read_text(folder_ / "books.toml") + "federate.more = { type = \"Counter\", pin = 0 }\n");
  ASSERT_EQ(command({"change", "books.toml"}).exit_code(), 0);
  run_and_stop();
  const fs::path receiver = folder_ / "tagwarden-data/node1";
  fs::copy(receiver, folder_ / "backup", fs::copy_options::recursive);
  run_and_stop();
  EXPECT_EQ(merge(0)["budgets"]["print"]["missing"], 0);

  fs::remove_all(receiver);
  fs::rename(folder_ / "backup", receiver);
  EXPECT_THAT(merge(1)["verify"]["first_violations"].dump(), HasSubstr("that it emitted"));
}

TEST_F(Merge, DoesNotTakeAnEarlierRunsStopForThatOfTheLast) {
  run_and_stop();
  run_and_stop(false);
  EXPECT_EQ(merge(0)["stop_completed"], false);
}

TEST_F(Merge, RefusesASpanThatHasNoTagOfTheRun) {
  run_and_stop();
  merge(0);
  for (Arguments span : {Arguments{"--from=1h"}, Arguments{"--from=20ms", "--until=10ms"}}) {
    span.insert(span.begin(), {"merge", "node0", "node1", "--pack=tagwarden-data/node0"});
    Program& merging = start(span);
    EXPECT_EQ(merging.exit_code(), 1) << merging.out();
    EXPECT_THAT(merging.err(), HasSubstr("there is no tag to cover"));
  }
}

class MergeOfCopies : public BooksTest {
 protected:
  MergeOfCopies() {
    create(3, R"(
ingress.gate = {}
federate.ledger = { type = "Ledger" }
connect = [{ from = "gate", to = "ledger", apart = true }]
retention.replay_window = "forever"
)");
  }

  void run() {
    for (NodeId node = 0; node < 3; ++node)
      nodes_[node] =
          &command({"node", "books.toml", fmt::format("--name=node{}", node), "--no-realtime", "--measure"});
  }

  void stop() {
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    for (Program* node : nodes_) ASSERT_EQ(node->exit_code(), 0);
  }

  std::string merge(int exit_code) {
    for (const std::string node : {"node0", "node1", "node2"})
      EXPECT_EQ(start({"sum-up", "tagwarden-data/" + node, "--out=" + node}).exit_code(), 0);
    Program& merging = start({"merge", "node0", "node1", "node2", "--pack=tagwarden-data/node0"});
    EXPECT_EQ(merging.exit_code(), exit_code) << merging.out();
    return merging.out();
  }
};

TEST_F(MergeOfCopies, PassesAStopThatAClientPublishesThrough) {
  run();
  Client client = connect();
  const auto publisher = client.publisher();
  charge(*publisher, 1, 1);
  const auto gate = publisher->port<Charge>("gate");
  Program& stopping = command({"stop", "--timeout=90s"});
  // Fewer than would fill its window, for which it would wait.
  for (int left = 20'000; left > 0 && stopping.out().empty(); --left) {
    publisher->publish(gate, {1});
    std::this_thread::sleep_for(100us);
  }
  ASSERT_EQ(stopping.exit_code(), 0);
  merge(0);
}

TEST_F(MergeOfCopies, FindsThatOneIsGone) {
  run();
  await_health();
  stop();
  merge(0);
  ASSERT_GT(fs::remove_all(folder_ / "tagwarden-data/node1/shard-0"), 0);
  EXPECT_THAT(merge(1), HasSubstr("the copy on node1 is gone"));
}

}  // namespace
}  // namespace tw::test
