// The reported faults that are about processes and sockets, on real nodes.

#include <fcntl.h>

#include "cases/processes.hpp"

namespace tw::cases {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ProcessFault : public Processes {};

// lingua-franca 2626 and ros_comm 1059
TEST_F(ProcessFault, ANodeThatStartsLateIsNamedAsNeverHeardFromAndThenCounts) {
  copies_ = 3;
  prepare(four_sources, 4);
  for (const NodeId node : {3U, 0U, 1U}) vouch_for(node);
  await_status("collector holds 0s, waiting for source[2].out (never heard from)");
  EXPECT_THAT(seen(), IsEmpty());
  run_node(2);
  first(1);
  finish();
  EXPECT_THAT(lines(seen()), ElementsAre("0s: 1 2 3 4"));
}

// reactor-c 477
TEST_F(ProcessFault, AKilledSourceIsNotTakenForAnEndOfStream) {
  prepare(one_link("params.unit = 1", R"(type = "Monitor")"), 2);
  run_all();
  first(2);
  kill_node(1);
  test::Program& stop = command({"stop", "--timeout=1s"});
  EXPECT_EQ(stop.exit_code(), 2);
  EXPECT_THAT(stop.out(), HasSubstr("node1"));
  EXPECT_EQ(lines(seen()), counting(static_cast<int>(seen().size()), 100ms));
}

TEST_F(ProcessFault, AnEndOfStreamOutlivesItsSource) {
  prepare(one_link("params.last = 2", R"(type = "Monitor")"), 2);
  run_all();
  EXPECT_THAT(texts(first(3)), ElementsAre("1", "2", "-"));
  kill_node(1);
  EXPECT_EQ(first(seen().size() + 5).back().text, "-");
  run_node(1);
  finish();
}

// flink 29152
TEST_F(ProcessFault, APausedReceiverReadsFirstAndBlamesItself) {
  prepare(R"(
    federate.source = { type = "Source", pin = 1, timers.tick.period = "10ms" }
    federate.receiver = { type = "Monitor", pin = 0, timers.tick.period = "10ms", maxwait = "100ms" }
    federate.witness = { type = "Collector", pin = 1 }
    federate.probe = { type = "Probe", pin = 0 }
    federate.sent = { type = "Probe", pin = 1 }
    connect = [{ from = "source", to = "receiver" }, { from = "receiver", to = "probe" },
               { from = "source", to = "witness" }, { from = "witness", to = "sent" }]
  )",
          2);
  run_all();
  await("a message on time", [&] { return !seen().empty() && seen().back().text != "?"; });
  nodes_[0]->signal(SIGSTOP);
  await("the pause", [&] {
    return test::read_text(fmt::format("/proc/{}/stat", nodes_[0]->pid())).find(") T ") != std::string::npos;
  });
  // The witness tells the time, and that the source has sent what falls in the pause.
  const Sighting after_pause = first(seen("sent").size() + 2, "sent").back();
  const Time paused = after_pause.tag.time + after_pause.lag;
  await("300 ms of messages", [&] { return seen("sent").back().tag.time >= paused + 300ms; });
  nodes_[0]->signal(SIGCONT);
  finish();

  const Sightings in_pause = between(seen(), paused, paused + 150ms);
  ASSERT_GE(in_pause.size(), 15U);
  const std::vector<json> overruns = records_of("receiver", "overrun");
  for (const Sighting& tick : in_pause) {
    EXPECT_EQ(tick.text, std::to_string(tick.tag.time / 10ms + 1));
    EXPECT_TRUE(std::ranges::any_of(overruns, [&](const json& overrun) {
      return overrun["tag"]["time_ns"] == tick.tag.time.count() && overrun["cause"] == "frozen";
    })) << to_text(tick.tag);
  }
}

// lingua-franca 2373 and reactor-c 473
TEST_F(ProcessFault, AWorkersStopEndsALoopWithALongWaitAndEveryReplyIsHandled) {
  copies_ = 3;
  prepare(hub_and_workers("1000s", 3));
  run_nodes({0, 1, 2});
  await_exits();
  EXPECT_EQ(lines(between(seen(), 0ms, 400ms)), all_answers);
  EXPECT_EQ(seen().size(), seen("requests").size());
  EXPECT_THAT(records_of("hub", "timeout"), IsEmpty());
}

// ros_comm 1059
TEST_F(ProcessFault, AMisspeltInputStopsTheLaunchWithASuggestion) {
  write("typo.toml", fmt::format(R"(
    module = "{}"
    federate.hub = {{ type = "Hub" }}
    federate.worker = {{ type = "Worker" }}
    connect = [{{ from = "hub.request", to = "worker" }}, {{ from = "worker", to = "hub.anwsers" }}]
  )",
                                 module_));
  expect_refusal({"up", "typo.toml", "--data=data"}, R"(no input "anwsers"; did you mean "answers"?)");
  EXPECT_FALSE(test::fs::exists(folder_ / "data/node0"));
}

// lingua-franca 2296
class WrongPeer : public Processes {
 protected:
  WrongPeer() {
    prepare(R"(
      federate.source = { type = "Source", count = 2, pin = { start = 1, step = 1 } }
      federate.receiver = { type = "Collector", count = 2, pin = 0 }
      federate.probe = { type = "Probe", count = 2, pin = 0 }
      connect = [{ from = "source", to = "receiver" }, { from = "receiver", to = "probe" }]
    )");
  }

  /// Something else has node 2's address.
  void expect_named_while_the_other_link_goes_on(const std::string& reason) {
    run_nodes({0, 1});
    nodes_[0]->await_text(fmt::format("cannot reach node node2 ({}): {}", addresses_[2], reason));
    const auto more = static_cast<int>(seen("probe[0]").size() + 3);
    EXPECT_EQ(lines(first(more, "probe[0]")), counting(more, 100ms));
    EXPECT_THAT(seen("probe[1]"), IsEmpty());
  }

  void expect_the_right_peer_to_be_heard() {
    run_node(2);
    EXPECT_EQ(lines(first(5, "probe[1]")), counting(5, 100ms));
    finish();
  }
};

TEST_F(WrongPeer, ASilentProgramIsNamedAndOtherLinksGoOn) {
  boost::asio::ip::tcp::acceptor silent{io_, {boost::asio::ip::address_v4::loopback(), ports_[2].number()}};
  ::fcntl(silent.native_handle(), F_SETFD, FD_CLOEXEC);  // Or the nodes would inherit it.
  expect_named_while_the_other_link_goes_on("it takes the connection but says nothing");
  silent.close();
  expect_the_right_peer_to_be_heard();
}

TEST_F(WrongPeer, AnotherFederationIsNamedAndOtherLinksGoOn) {
  ASSERT_EQ(command({"init", "books.toml", "--data=other", "--start-in=0s"}).exit_code(), 0);
  test::Program& stranger = command({"node", "books.toml", "--data=other", "--name=node2", "--no-realtime"});
  stranger.await_text("ready on");
  expect_named_while_the_other_link_goes_on("it refuses this node");
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("another federation"));
  stranger.signal(SIGKILL);
  stranger.exit_code();
  expect_the_right_peer_to_be_heard();
}

}  // namespace
}  // namespace tw::cases
