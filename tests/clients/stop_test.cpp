// What exit codes say about a stop, on real processes.

#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "client/exit_calls.hpp"
#include "client/node_call.hpp"
#include "client/stop.hpp"
#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view one_shard = R"(
[ingress.gate]
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger"
together = true
)";

class Stops : public BooksTest {
 protected:
  template <class Message>
  Bytes ask_first_node(client::Connection::Purpose purpose, const Message& message) {
    client::Hub hub{addresses_, {.timeout = long_enough}};
    std::vector errands{client::make_errand(0, std::move(purpose), message)};
    client::canvass(hub, errands, long_enough);
    return errands[0].answer.value();
  }

  /// Of the only shard, after a coordinator has asked it to halt.
  protocol::ShardStatus halt() {
    const protocol::Request request = protocol::StopAt{.tag = {1ms}, .or_later = true};
    return std::get<protocol::ShardStatus>(
        from_bytes<protocol::Reply>(ask_first_node(protocol::ShardPurpose{0}, request)));
  }
};

TEST_F(Stops, TailDoesNotTakeAnEarlierStopForTheOneAtWhichTheNodesExit) {
  launch(1, one_shard);
  Program& tail = command({"tail", "ledger"});
  tail.await_text("reading from");
  await("the shard to drain", [&] { return halt().drained; });
  ask_first_node(protocol::DirectoryPurpose{},
                 protocol::Question{protocol::Exit{{Tag{1h}, protocol::Ending::complete}}});
  EXPECT_EQ(tail.exit_code(), 1);
  EXPECT_THAT(tail.err(), HasSubstr("before this subscriber had everything"));
}

TEST_F(Stops, OneThatIsSuspendedAtOnceOnSlowDisksLetsNoShardTickIntoTheGap) {
  module_ = COUNTING_MODULE;
  create(3, R"(
federate.a = { type = "Counter", pin = 0 }
federate.b = { type = "Counter", pin = 1 }
federate.c = { type = "Counter", pin = 2 }
)");
  for (NodeId node = 0; node < 3; ++node) {
    nodes_[node] = &command({"node", "books.toml", fmt::format("--name=node{}", node), "--no-realtime",
                             "--fault=at=0s,node=all,sync=150ms"});
  }
  await("every copy", [&] { return command({"status", "--copies"}).exit_code() == 0; });
  const client::StopResult result =
      client::stop_federation(addresses_, {.timeout = long_enough, .limit = 1ms, .as_outage = true});
  ASSERT_FALSE(result.complete());
  for (Program* node : nodes_) node->exit_code();
  run_all();
  EXPECT_EQ(command({"stop"}).exit_code(), 0);
  for (const Program* node : nodes_) EXPECT_THAT(node->err(), testing::Not(HasSubstr("went on ticking")));
}

TEST_F(Stops, OneThatAShardWithATimerCannotAgreeToIsCalledOffUnlessItMayBeAnOutage) {
  module_ = COUNTING_MODULE;
  launch(3, R"(
federate.near = { type = "Counter" }
federate.far = { type = "Counter", pin = 2, copies = 1 }
)");
  kill_node(2);
  Program& refused = command({"stop", "--timeout=2s"});
  EXPECT_EQ(refused.exit_code(), 2);
  EXPECT_THAT(refused.out(), testing::ContainsRegex("called off.*\n  shard .*node2: Connection refused"));
  EXPECT_THAT(refused.err(), HasSubstr("--as-outage"));
  EXPECT_THAT(output_of({"tail", "near", "--count=3"}), testing::SizeIs(3));

  EXPECT_EQ(output_of({"stop", "--json", "--timeout=2s", "--as-outage"}, 2).at(0)["result"], "outage");
  for (const NodeId node : {0, 1}) EXPECT_EQ(nodes_[node]->exit_code(), 0);
}

TEST_F(Stops, OneThatComesLongBeforeTagZeroEndsAtItsTimeoutAndSaysWhy) {
  start_in_ = "1h";
  create(1, one_shard);
  run_node(0);
  nodes_[0]->await_text("leads shard");
  EXPECT_THAT(output_of({"stop", "--json", "--timeout=2s"}, 2).at(0).dump(), HasSubstr("waits for tag 0"));
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(Stops, ANodeThatMayStillBeRunningMeansExitCodeTwo) {
  launch(3, one_shard);
  nodes_[2]->signal(SIGSTOP);
  const json result = output_of({"stop", "--json", "--timeout=90s"}, 2).at(0);
  EXPECT_EQ(result["result"], "stopped");
  EXPECT_THAT(result["remaining"], testing::Contains("node2"));
  kill_node(2);
}

TEST_F(Stops, ACallThatFailsWithoutARefusalDoesNotShowThatANodeHasEnded) {
  using boost::asio::ip::tcp;
  launch(3, one_shard);
  kill_node(2);
  boost::asio::io_context io;
  tcp::acceptor hangs_up{io, {boost::asio::ip::address_v4::loopback(), ports_[2].number()}};
  const std::function<void()> accept = [&] {
    hangs_up.async_accept([&](boost::system::error_code /*error*/, tcp::socket /*closed*/) { accept(); });
  };
  accept();
  const auto serving = std::async(std::launch::async, [&] { io.run(); });
  Program& stop = command({"stop", "--timeout=90s"});
  EXPECT_EQ(stop.exit_code(), 2);
  io.stop();
  serving.wait();
  EXPECT_THAT(stop.err(), HasSubstr("node2 may still be running"));
}

TEST_F(Stops, WhatWaitsForASilentClientIsPendingForVerify) {
  launch(1, R"(ingress.gate = {}
               ingress.silent.tags = "client"
               federate.office = { type = "Office", complete = true }
               connect = [{ from = "gate.out", to = "office.charges" },
                          { from = "silent.out", to = "office.charges" }])");
  const auto publisher = connect().publisher();
  publisher->publish(publisher->port<Charge>("gate"), {1});
  publisher->flush();
  ASSERT_EQ(output_of({"stop", "--json", "--timeout=5s"}).at(0).at("result"), "stopped");
  Program& verify = start({"verify", "tagwarden-data", "--stopped"});
  EXPECT_EQ(verify.exit_code(), 0) << verify.out();
  EXPECT_THAT(verify.out(), HasSubstr("1 still pending"));
}

TEST_F(Stops, ANodeThatStartsAgainForAChangeTellsNoOtherStopThatItExits) {
  launch(1, one_shard);
  const protocol::StopOutcome outcome{halt().stop.value(), protocol::Ending::suspended};
  client::NodeCall call{client::Address::parse(addresses_[0]), nullptr, long_enough};
  call.ask<protocol::Exiting>(protocol::Exit{outcome, true});
  EXPECT_THROW(call.ask<protocol::Exiting>(protocol::Exit{outcome}), ClientError);
  kill_node(0);
}

TEST_F(Stops, ANodeThatIsBetweenTwoProcessesHasNotEnded) {
  using boost::asio::ip::tcp;
  launch(3, one_shard);
  kill_node(2);
  client::Hub hub{addresses_, {.timeout = long_enough}};
  const std::vector calls{
      client::make_errand(2, protocol::DirectoryPurpose{}, protocol::Question{protocol::Exit{}})};
  auto remaining = std::async(std::launch::async, [&] { return call_to_exit(hub, calls, {2}, true); });
  std::this_thread::sleep_for(200ms);
  boost::asio::io_context io;
  const tcp::acceptor next_process{io, {boost::asio::ip::address_v4::loopback(), ports_[2].number()}};
  EXPECT_THAT(remaining.get(), testing::ElementsAre(2));
}

}  // namespace
}  // namespace tw::test
