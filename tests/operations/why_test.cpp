#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::ElementsAre;

/// counter -> adder -> printer, each the only copy on a node of its own.
std::string chain(const std::string& printer_settings = "", int counter_copies = 1) {
  return fmt::format(R"(
    [federate]
    counter = {{ type = "Counter", pin = 0, copies = {} }}
    adder = {{ type = "Adder", pin = 1, copies = 1 }}
    printer = {{ type = "Printer", pin = 2, copies = 1 {} }}
    [[connect]]
    from = "counter"
    to = "adder"
    [[connect]]
    from = "adder"
    to = "printer"
  )",
                     counter_copies, printer_settings);
}

class Why : public BooksTest {
 protected:
  json await_cause(const std::string& federate, const std::string& kind) {
    json answer;
    await("the cause " + kind, [&] {
      Program& why = command({"why", federate, "--json"});
      if (why.exit_code() != 2 || why.out().empty()) return false;
      answer = json::parse(why.out());
      return answer["cause"]["kind"] == kind;
    });
    return answer;
  }

  static std::vector<std::string> federates(const json& answer) {
    std::vector<std::string> names;
    for (const json& link : answer["chain"]) names.push_back(link["federate"]);
    return names;
  }

  void launch_with_fault(const std::string& federation, const std::string& fault) {
    create(3, federation);
    for (NodeId node = 0; node < 3; ++node) {
      nodes_[node] = &start({"node", "books.toml", "--cluster=cluster.toml",
                             fmt::format("--name=node{}", node), "--no-realtime", "--fault=" + fault});
    }
  }

  void await_calm(const std::string& federate) {
    await("calm", [&] { return command({"why", federate, "--recent=0s"}).exit_code() == 0; });
  }
};

TEST_F(Why, FollowsAChainAcrossNodesToADeadOne) {
  module_ = COUNTING_MODULE;
  launch(3, chain());
  await_calm("printer");
  kill_node(0);
  const json answer = await_cause("printer", "node_down");
  EXPECT_THAT(federates(answer), ElementsAre("printer", "adder"));
  EXPECT_EQ(answer["chain"][1]["waits_for"], "counter.count");
  EXPECT_EQ(answer["cause"]["node"], "node0");
  Program& text = command({"why", "counter"});
  EXPECT_EQ(text.exit_code(), 2);
  EXPECT_THAT(text.out(), HasSubstr("To do: Start node0 again"));

  run_node(0);
  await_calm("printer");
}

TEST_F(Why, TellsACutOffSenderFromADeadOne) {
  module_ = COUNTING_MODULE;
  launch_with_fault(chain(), "at=0s,node=0,cut=1h");
  const json answer = await_cause("adder", "cut_off");
  EXPECT_THAT(federates(answer), ElementsAre("adder", "counter"));
  EXPECT_THAT(answer["cause"]["text"].get<std::string>(), HasSubstr("on node0"));
}

TEST_F(Why, SaysThatAPinnedShardCannotBeElected) {
  module_ = COUNTING_MODULE;
  launch_with_fault(chain("", 3), "at=1s,node=0,cut=1h");
  await("a shard with no leader", [&] {
    Program& why = command({"why", "printer"});
    return why.exit_code() == 2 && why.out().find("which is pinned, has no leader") != std::string::npos;
  });
}

TEST_F(Why, ExplainsAFederateThatIsNotBlockedButKeepsTimingOut) {
  module_ = BOOKS_MODULE;
  launch_with_fault(R"(
    [ingress.gate]
    pin = 0
    tags = "client"
    [federate.clerk]
    type = "Clerk"
    maxwait = "20ms"
    [[connect]]
    from = "gate"
    to = "clerk"
  )",
                    "at=0s,node=all,delay=1ms");
  await("timeouts", [&] { return await_cause("clerk", "silent_client")["state"] == "timing_out"; });
}

TEST_F(Why, FindsASenderThatRunsBehindItsTags) {
  module_ = COUNTING_MODULE;
  launch_with_fault(chain(), "at=0s,federates=counter,delay=600ms");
  const json answer = await_cause("printer", "late_sender");
  EXPECT_THAT(federates(answer), ElementsAre("printer", "adder", "counter"));
  EXPECT_THAT(answer["cause"]["text"].get<std::string>(), HasSubstr("counter runs 600ms behind"));
}

TEST_F(Why, LooksCloserAtAFederateThatMissesItsBudget) {
  module_ = COUNTING_MODULE;
  launch_with_fault(chain() + "[budget.print]\nfederates = \"printer\"\nwithin = \"20ms\"\n",
                    "at=0s,federates=counter,delay=100ms");
  EXPECT_THAT(await_cause("printer", "late_sender")["cause"].dump(), HasSubstr("counter"));
}

TEST_F(Why, ASinkThatGetsNoCommandIsATroubleUnderEveryLeader) {
  create(3, R"(
    ingress.gate = {}
    federate.valve = { type = "Valve", pin = 0, deadline = "1s", command_period = "20ms" }
    connect = [{ from = "gate", to = "valve" }]
    budget.shut = { federates = "valve", within = "1s" }
  )");
  for (NodeId node = 0; node < 3; ++node) run_node(node);
  for (int leaders = 0; leaders < 2; ++leaders) {
    await("the trouble", [&] {
      Program& status = command({"status"});
      return status.exit_code() == 2 && status.out().find("with no command") != std::string::npos;
    });
    EXPECT_EQ(await_cause("valve", "no_command")["state"], "starved");
    kill_node(0);
    run_node(0);
  }
}

TEST_F(Why, HearsThatALogIsAheadOfTheClock) {
  module_ = COUNTING_MODULE;
  create(3, R"(federate.counter = { type = "Counter", timers.tick.skip = true })");
  for (NodeId node = 0; node < 3; ++node)
    nodes_[node] =
        &command({"node", "books.toml", fmt::format("--name=node{}", node), "--no-realtime", "--ahead=30h"});
  await("work at that time", [&] {
    Program& tail = command({"tail", "counter.count", "--count=1"});
    return tail.exit_code() == 0 && !tail.out().empty() &&
           json::parse(tail.out()).at("tag").at("time_ns") > Duration{29h}.count();
  });
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  for (NodeId node = 0; node < 3; ++node) run_node(node);
  EXPECT_THAT(await_cause("counter", "log_ahead")["cause"].dump(), HasSubstr("past the time on node"));
}

TEST_F(Why, NamesASilentClientUntilItEndsItsStream) {
  launch(1, metered_clerk);
  const json answer = await_cause("clerk", "silent_client");
  EXPECT_EQ(answer["state"], "blocked");
  EXPECT_THAT(federates(answer), ElementsAre("clerk", "meter"));

  write("end.jsonl", R"({"port": "meter", "end": true})");
  ASSERT_EQ(command({"publish", "--input=end.jsonl"}).exit_code(), 0);
  await_calm("clerk");
  EXPECT_EQ(output_of({"why", "meter", "--json"}).at(0)["state"], "ended");
}

TEST_F(Why, NamesAQuarantineAndRefusesAnUnknownName) {
  write("bug", "");
  launch(3);
  write("poison.jsonl", R"({"amount": 1, "note": "poison"})");
  ASSERT_EQ(command({"publish", "gate", "--input=poison.jsonl"}).exit_code(), 0);
  EXPECT_THAT(await_cause("ledger", "quarantine")["cause"].dump(),
              testing::AllOf(HasSubstr("poisoned"), HasSubstr("tagwarden release 'ledger'")));
  fs::remove(folder_ / "bug");
  EXPECT_EQ(output_of({"release", "ledger", "--json", "--timeout=90s"}).at(0)["released"][0], "ledger");

  expect_refusal({"why", "leger", "--cluster=cluster.toml"}, "ledger");
  expect_refusal({"why", "*", "--cluster=cluster.toml"}, "choose one");
  expect_refusal({"why", "ledger", "--recent=soon"}, "--recent");
  expect_refusal({"why"}, "federate is required");
}

}  // namespace
}  // namespace tw::test
