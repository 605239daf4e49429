// A state may hold an enumerator that its code has dropped. The versions are those of module/standing.cpp.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

class DroppedName : public BooksTest {
 protected:
  void begin_with(int version) {
    module_ = "standing.so";
    put(version);
    launch(1, R"(
ingress.fees = {}
federate.account.type = "Account"
connect = [{ from = "fees", to = "account" }]
)");
  }

  void put(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/standing_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  Program& apply(int version) {
    put(version);
    return command({"apply", "books.toml", "--trial=0s"});
  }

  static void expect_refusal(Program& program) {
    EXPECT_EQ(program.exit_code(), 2);
    EXPECT_THAT(program.out() + program.err(), HasSubstr("value 1 was blocked, and is now free_of_charge"));
  }
};

TEST_F(DroppedName, KeepsItsNumberThroughApplies) {
  begin_with(1);
  ASSERT_EQ(apply(2).exit_code(), 0);
  expect_refusal(apply(3));
  EXPECT_EQ(apply(1).exit_code(), 0);
}

TEST_F(DroppedName, ThatThePlanNeverHadKeepsItsNumberThroughAppliesAndRestarts) {
  begin_with(2);
  for (const int version : {1, 2}) {
    ASSERT_EQ(apply(version).exit_code(), 0);
    // Only a step gives the state to that version.
    const auto publisher = connect().publisher();
    publisher->publish(publisher->port<std::int64_t>("fees"), 1);
    publisher->flush();
  }
  ASSERT_EQ(command({"restart", "--trial=200ms", "--allow-outage"}).exit_code(), 0);
  expect_refusal(apply(3));
}

TEST_F(DroppedName, KeepsItsNumberThroughChanges) {
  begin_with(1);
  const auto change = [&](int version) -> Program& {
    put(version);
    std::ofstream{folder_ / "books.toml", std::ios::app} << "subscriber.s" << version << ".from = 'fees'\n";
    return command({"change", "books.toml"});
  };
  ASSERT_EQ(command({"stop"}).exit_code(), 0);
  nodes_[0]->exit_code();
  ASSERT_EQ(change(2).exit_code(), 0);
  expect_refusal(change(3));
}

}  // namespace
}  // namespace tw::test
