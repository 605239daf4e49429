// Two failures close together, while a client goes on charging.

#include <future>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Not;

class SecondFailure : public BooksTest {
 protected:
  SecondFailure() { launch(3); }

  [[nodiscard]] fs::path data(const std::string& node) const { return folder_ / "tagwarden-data" / node; }

  /// Charges are under way throughout, and more follow. Each must be booked once, in order.
  void expect_exact_books_through(const std::function<void()>& faults) {
    Client client = connect();
    const auto publisher = client.publisher();
    charge(*publisher, 1, 10);
    // A copy that has yet to join would be a third failure.
    await("every copy", [&] { return copies_are_current(); });
    std::atomic<bool> are_over = false;
    auto charged = std::async(std::launch::async, [&] {
      std::int64_t last = 10;
      for (; !are_over; last += 10) charge(*publisher, last + 1, last + 10);
      charge(*publisher, last + 1, last + 10);
      return last + 10;
    });
    EXPECT_NO_THROW(faults());
    are_over = true;
    const std::int64_t last = charged.get();
    expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, last);
  }

  void kill_all() {
    for (Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
  }

  bool copies_are_current() {
    Program& status = command({"status", "--json"});
    return status.exit_code() != 1 && !status.out().empty() &&
           json::parse(status.out()).value("copies_current", false);
  }

  void await_report(const std::string& text) {
    await(text, [&] {
      Program& status = command({"status"});
      status.exit_code();
      return status.out().find(text) != std::string::npos;
    });
  }

  /// All lose power, and node 0 stays dead.
  void cut_power() {
    kill_all();
    for (const NodeId node : {0U, 1U, 2U}) lose_boot_marks(node);
    for (const NodeId node : {1U, 2U}) run_node(node);
    await_report(
        "`tagwarden recover --without node0`, if you are sure that nothing on disk was lost on node1 and "
        "node2");
  }
};

TEST_F(SecondFailure, ANodeThatCrashesOnceADeadOnesPlacesAreVacantGoesOn) {
  expect_exact_books_through([&] {
    kill_node(0);
    await_report("vacant");
    kill_node(1);
    run_node(1);
  });
}

TEST_F(SecondFailure, SoDoesOneThatCrashesAtOnce) {
  expect_exact_books_through([&] {
    kill_node(0);
    kill_node(1);
    run_node(1);
  });
}

TEST_F(SecondFailure, AndAllThatAreKilledWithOneThatStaysDead) {
  expect_exact_books_through([&] {
    kill_all();
    run_node(1);
    run_node(2);
  });
  run_node(0);
  await("every copy", [&] { return copies_are_current(); });
}

TEST_F(SecondFailure, AfterAPowerCutOneCommandLetsTheRunningNodesGoOn) {
  expect_exact_books_through([&] {
    cut_power();
    Program& dry = command({"recover", "--without=node0", "--dry-run"});
    EXPECT_EQ(dry.exit_code(), 0) << dry.out();
    EXPECT_THAT(dry.out(), HasSubstr("node1: shards 0, 1"));
    EXPECT_THAT(dry.out(), HasSubstr("what only it and node0 had saved is lost"));
    EXPECT_THAT(nodes_[1]->err(), Not(HasSubstr("vouches")));
    const json report = output_of({"recover", "--without=node0", "--json", "--wait=80s"}).at(0);
    EXPECT_EQ(report["vouches"].size(), 2);
    EXPECT_TRUE(report["waiting"].empty());
  });
}

TEST_F(SecondFailure, ThatCommandRefusesANodeThatIsUpOrUnknown) {
  for (const auto& [name, cause] : {std::pair{"node1", "node1 is up"}, {"crane", "no node \"crane\""}}) {
    Program& recover = command({"recover", "--without", name});
    EXPECT_EQ(recover.exit_code(), 1);
    EXPECT_THAT(recover.err(), HasSubstr(cause));
  }
}

TEST_F(SecondFailure, ADiskThatWasWrittenBackInPlaceIsFoundOutAndGetsNoVouch) {
  expect_exact_books_through([&] {
    kill_node(1);
    fs::copy(data("node1"), folder_ / "backup", fs::copy_options::recursive);
    run_node(1);
    await("every copy", [&] { return copies_are_current(); });
    kill_all();
    fs::copy(folder_ / "backup", data("node1"),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    run_node(1);
    run_node(2);
    await_report("its disk is older than its last run");
    Program& recover = command({"recover", "--without=node0"});
    EXPECT_EQ(recover.exit_code(), 2);
    EXPECT_THAT(nodes_[1]->err(), Not(HasSubstr("vouches")));
    run_node(0);
  });
}

}  // namespace
}  // namespace tw::test
