#include "clients/fixture.hpp"
#include "clients/forwarder.hpp"
#include "os/priority.hpp"

namespace tw::test {
namespace {

using Devices = BooksTest;

constexpr std::string_view till = R"(
[ingress.gate]
driver = "Till"
params = { last = 1000, jams_at = 100 }
pin = 0
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger"
[subscriber.books]
from = "ledger.balance"
)";

constexpr std::string_view valve = R"(
[ingress.gate]
[federate.clerk]
type = "Clerk"
maxwait = "0s"
[federate.valve]
type = "Valve"
pin = 0
deadline = "300ms"
command_period = "10ms"
[[connect]]
from = "gate"
to = "clerk"
[[connect]]
from = "clerk"
to = "valve"
)";

/// Waits until the node prints `line` once more.
void await_next(const Program& node, const std::string& line, std::size_t& from) {
  await(line, [&] { return node.out().find(line, from) != std::string::npos; });
  from = node.out().size();
}

TEST_F(Devices, ADriverNeedsNoRouteToTheAddressThatTheClusterFileGivesItsNode) {
  create(1, till);
  command({"node", "books.toml", "--name=node0", "--no-realtime",
           fmt::format("--listen={}", Forwarder::node_host)})
      .await_text("the till is jammed");
}

TEST_F(Devices, ADriverGoesOnAfterAnExceptionAndAfterAKill) {
  launch(3, till);
  const auto subscription = connect().subscribe<Balance>({.durable = "books"});
  expect_balances(*subscription, 1, 200);
  nodes_[0]->await_text("the driver of gate failed, and starts again: the till is jammed");
  kill_node(0);
  run_node(0);
  expect_balances(*subscription, 201, 1000);
  EXPECT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(Devices, WhatADriverPublishedBeforeItThrewIsSaved) {
  launch(1, R"(ingress.gate = { driver = "Burster", pin = 0 }
               federate.ledger.type = "Ledger"
               subscriber.books.from = "ledger.balance"
               connect = [{ from = "gate", to = "ledger" }])");
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 10'001);
}

TEST_F(Devices, ADriverThatWaitsForItsShardDoesNotHoldUpItsNode) {
  create(3, till);
  run_node(0);
  nodes_[0]->await_text("ready on");
  nodes_[0]->signal(SIGTERM);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(Devices, AFailSafeNeedsNoPeerOrLeader) {
  create(3, valve);
  run_node(0);
  std::size_t seen = 0;
  await_next(*nodes_[0], "fail-safe", seen);
  run_node(1);
  run_node(2);
  await_next(*nodes_[0], "fresh", seen);

  for (const NodeId peer : {1, 2}) nodes_[peer]->signal(SIGSTOP);
  await("the fail-safe", [&] { return nodes_[0]->out().ends_with("fail-safe\n"); });
  seen = nodes_[0]->out().size();
  for (const NodeId peer : {1, 2}) nodes_[peer]->signal(SIGCONT);
  await("a stale command", [&] { return nodes_[0]->out().find("stale", seen) != std::string::npos; });
  await_next(*nodes_[0], "fresh", seen);

  nodes_[0]->signal(SIGTERM);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  EXPECT_THAT(nodes_[0]->out(), testing::EndsWith("fail-safe\n"));
  EXPECT_EQ(nodes_[1]->out() + nodes_[2]->out(), "");
}

TEST_F(Devices, AFailSafeOutranksTheWorkers) {
  create(3, valve);
  Program& host = start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0"});
  host.await_text("fail-safe");
  std::map<std::string, int> priorities;
  await("the fail-safe's thread", [&] {
    for (const fs::path& task : fs::directory_iterator{fmt::format("/proc/{}/task", host.pid())}) {
      const std::string name = read_text(task / "comm");
      sched_param parameters{};
      if (::sched_getparam(std::stoi(task.filename()), &parameters) == 0)
        priorities[name] = parameters.sched_priority;
    }
    return priorities.contains("fail-safe\n");
  });
  bool permitted = false;
  std::jthread{[&] { permitted = os::set_priority(os::Priority::sync); }}.join();
  EXPECT_EQ(priorities["fail-safe\n"], permitted ? 11 : 0);
}

TEST_F(Devices, TheFileMustKeepThemBesideTheirHardware) {
  const auto expect_problem = [&](std::string_view federation, const std::string& from, const std::string& to,
                                  const std::string& cause) {
    std::string text{federation};
    write("books.toml",
          fmt::format("module = \"{}\"\n{}", BOOKS_MODULE, text.replace(text.find(from), from.size(), to)));
    Program& check = start({"check", "books.toml"});
    EXPECT_EQ(check.exit_code(), 1);
    EXPECT_THAT(check.out() + check.err(), HasSubstr(cause));
  };
  expect_problem(till, "pin = 0", "", "needs a pin");
  expect_problem(till, "driver = \"Till\"", "driver = \"Ledger\"", "Ledger is not a driver");
  expect_problem(till, "type = \"Ledger\"", "type = \"Till\"", "Till is a driver");
  expect_problem(valve, "pin = 0", "", "needs a pin");
  expect_problem(valve, "deadline = \"300ms\"", "", "and a deadline");
  expect_problem(valve, "maxwait", "command_period", "not a sink with a fail_safe()");
}

}  // namespace
}  // namespace tw::test
