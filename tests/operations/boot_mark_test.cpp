#include "operations/second_failure.hpp"

namespace tw::test {
namespace {

using testing::Not;

class SecondFailure : public SecondFailureTest {
 protected:
  SecondFailure() { launch(3); }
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
    cut_power(1);
    await_report(
        "`tagwarden recover --without node0`, if you are sure that nothing on disk was lost on node1 and "
        "node2");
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
