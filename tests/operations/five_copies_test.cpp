#include "operations/second_failure.hpp"

namespace tw::test {
namespace {

class FiveNodes : public SecondFailureTest {
 protected:
  FiveNodes() {
    copies_ = 5;
    launch(5);
  }
};

TEST_F(FiveNodes, OutlastTwoThatDieAtOnceAndACrashOfAThird) {
  expect_exact_books_through([&] {
    for (const NodeId node : {0U, 1U}) kill_node(node);
    await_report("2 of 2 shards led");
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
  kill_node(2);
  await_report("3 of 5 nodes up, 2 of 2 shards led");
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
  launch(5);
  expect_exact_books_through([&] {
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    cluster.copies = 5;
    write("cluster.toml", config::cluster_file_text(cluster));
    Program& apply = command({"apply", "books.toml", "--stop", "--timeout=80s"});
    EXPECT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
    await("every copy", [&] { return copies_are_current(); });
    for (const NodeId node : {0U, 1U}) kill_node(node);
  });
}

}  // namespace
}  // namespace tw::test
