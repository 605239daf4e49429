#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using Opening = BooksTest;

TEST_F(Opening, OneThatHangsHoldsUpNeitherTheOtherNorTheExit) {
  write("a.open.hangs", "");
  create(1, R"(
ingress.to_a = {}
ingress.to_b = {}
federate.a = { type = "Pump", pin = 0, command_period = "10ms", deadline = "10ms", time_limit = "1h" }
federate.b = { type = "Pump", pin = 0, command_period = "10ms", deadline = "10ms" }
connect = [{ from = "to_a", to = "a" }, { from = "to_b", to = "b" }])");
  run_node(0);
  Program& node = *nodes_[0];
  node.await_text("b stopped");
  node.await_text("ready on");
  node.signal(SIGTERM);
  EXPECT_EQ(node.exit_code(), 0);
  EXPECT_THAT(node.err(), HasSubstr("stuck in its open"));
}

}  // namespace
}  // namespace tw::test
