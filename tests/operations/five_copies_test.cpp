#include "client/operator.hpp"
#include "operations/second_failure.hpp"

namespace tw::test {
namespace {

class FiveNodes : public SecondFailureTest {
 protected:
  FiveNodes() {
    copies_ = 5;
    launch(5);
  }

  void await_leaders() {
    await("a leader for each shard", [&] {
      Program& status = command({"status"});
      status.exit_code();
      return status.out().find("3 of 5 nodes up") != std::string::npos &&
             status.out().find("NO LEADER") == std::string::npos;
    });
  }
};

TEST_F(FiveNodes, OutlastTwoThatDieAtOnceAndACrashOfAThird) {
  expect_exact_books_through([&] {
    for (const NodeId node : {0U, 1U}) kill_node(node);
    await_leaders();
    kill_node(2);
    run_node(2);
  });
}

TEST_F(FiveNodes, OutlastOneThatIsLongAwayAndAnotherThatDiesBeforeItReturns) {
  expect_exact_books_through([&] {
    kill_node(0);
    lose_boot_marks(0);
    std::this_thread::sleep_for(4s);
    kill_node(1);
    run_node(0);
  });
  await("node0 to join", [&] {
    const client::Survey survey = client::Operator{{addresses_[0]}, {.timeout = long_enough}}.survey();
    return std::ranges::all_of(survey.shards,
                               [](const client::ShardState& shard) { return shard.copy_on(0)->sound(); });
  });
  kill_node(2);
  await_leaders();
}

TEST_F(FiveNodes, NeedNoOperatorAfterAPowerCutThatOneDoesNotSurvive) {
  expect_exact_books_through([&] { cut_power(1); });
}

TEST_F(FiveNodes, NeedOneCommandIfTwoDoNot) {
  expect_exact_books_through([&] {
    cut_power(2);
    await_report("`tagwarden recover --without node0 --without node1`");
    EXPECT_EQ(command({"recover", "--without=node0", "--without=node1", "--wait=80s"}).exit_code(), 0);
  });
}

class ThreeOfFiveNodes : public SecondFailureTest {};

TEST_F(ThreeOfFiveNodes, BecomeFiveCopiesInAStop) {
  launch(5,
         "[ingress.gate]\n[federate.ledger]\ntype = 'Ledger'\n[[connect]]\nfrom = 'gate'\nto = 'ledger'\n"
         "[subscriber.books]\nfrom = 'ledger.balance'\n");
  charge(*connect().publisher(), 1, 10);
  ASSERT_EQ(command({"stop"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
  cluster.copies = 5;
  write("cluster.toml", config::cluster_file_text(cluster));
  Program& change = command({"change", "books.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  run_all();
  for (const NodeId node : {0U, 1U}) kill_node(node);
  Client client = connect();
  charge(*client.publisher(), 11, 20);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 20);
}

}  // namespace
}  // namespace tw::test
