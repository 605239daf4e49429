// A dead shard delays no other shard's messages, and none is lost or doubled when its port changes queues.

#include <future>

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view gates_in = "[[in]]\ntopic = 'gates/{}'\nport = 'gate'\nid = 'amount'\n";

class BridgeQueues : public Bridge {
 protected:
  void send(int gate, std::int64_t first, std::int64_t last) const {
    Device device(port_, "none");
    for (std::int64_t value = first; value <= last; ++value)
      device.publish(fmt::format("gates/{}", gate), amount(value));
  }

  void expect_booked(int gate, std::int64_t last) const {
    const std::string ledger = fmt::format("ledger[{}]", gate);
    expect_balances(*connect().subscribe<Balance>({.ports = {ledger}, .from_start = true}), first_kept_,
                    last);
  }

  /// Each gate has a backlog, and goes on sending until the bridge is ready.
  void expect_all_booked_through_a_start(int gates) {
    const auto send_to_all = [&](Device& device) {
      ++sent_;
      for (int gate = 0; gate < gates; ++gate) device.publish(fmt::format("gates/{}", gate), amount(sent_));
    };
    Device device(port_, "none");
    for (int each = 0; each < 300; ++each) send_to_all(device);
    Program& bridge = try_bridge(gates_in);
    auto ready = std::async(std::launch::async, [&] { bridge.await_text("the bridge is ready"); });
    while (ready.wait_for(1ms) == std::future_status::timeout) send_to_all(device);
    ready.get();
    send_to_all(device);
    for (int gate = 0; gate < gates; ++gate) expect_booked(gate, sent_);
    EXPECT_EQ(counts_at_exit(bridge)["gaps"], 0) << bridge.err();
  }

  std::int64_t sent_ = 0;
  std::int64_t first_kept_ = 1;  // A change begins new logs.
};

TEST_F(BridgeQueues, ADeadShardDelaysNoOtherThoughTheBridgeStartsAgain) {
  launch(3, two_pinned_ledgers);
  start_broker();
  Program* bridge = &start_bridge(gates_in);
  for (const int dead : {0, 1}) {
    kill_node(dead);
    send(dead, sent_ + 1, sent_ + 20);
    send(1 - dead, sent_ + 1, sent_ + 10);
    expect_booked(1 - dead, sent_ + 10);
    crash(*bridge);
    bridge = &try_bridge(gates_in);
    send(1 - dead, sent_ + 11, sent_ + 20);
    sent_ += 20;
    expect_booked(1 - dead, sent_);
    run_node(dead);
    expect_booked(dead, sent_);
  }
  EXPECT_EQ(counts_at_exit(*bridge)["gaps"], 0);
}

TEST_F(BridgeQueues, AQuestionForADeadShardsTimeDelaysNoTaggedMessage) {
  launch(3, R"(ingress = { meter = { tags = "client", pin = 0 }, gate.pin = 1 }
               federate.ledger = { type = "Ledger", count = 2, pin = { step = 1 } }
               connect = [{ from = "meter", to = "ledger[0]" }, { from = "gate", to = "ledger[1]" }])");
  start_broker();
  start_bridge(std::string{gate_in} + std::string{meter_in});
  kill_node(1);
  publish_with_tool(
      {"-t", "gates/north/charge", "-m", amount(1), "-D", "publish", "message-expiry-interval", "600"});
  Device device(port_, "none");
  for (int value = 1; value <= 10; ++value) device.publish("meter", reading(1ms * value, value));
  expect_booked(0, 10);
}

TEST_F(BridgeQueues, TheSharedQueueOfAnEarlierVersionIsDrainedAndRemoved) {
  launch(3, two_pinned_ledgers);
  start_broker();
  const auto subscribe_as_earlier_version = [&] {
    run_tool("mosquitto_sub", {"-V", "5", "-p", std::to_string(port_), "-i", "quay-in", "-c", "-q", "1", "-t",
                               "gates/+", "-E"});
  };
  subscribe_as_earlier_version();
  expect_all_booked_through_a_start(2);
  const std::size_t resumed = in_broker_log("CONNACK to quay-in (1");
  const std::size_t fresh = in_broker_log("CONNACK to quay-in (0");
  expect_all_booked_through_a_start(2);
  subscribe_as_earlier_version();
  EXPECT_EQ(in_broker_log("CONNACK to quay-in (1"), resumed);
  EXPECT_EQ(in_broker_log("CONNACK to quay-in (0"), fresh + 1);
}

TEST_F(BridgeQueues, ABacklogFollowsThePortsThatAChangeMoves) {
  const auto federation = [](const char* pins) {
    return fmt::format(R"(ingress.gate = {{ count = 3, pin = {{ cycle = [{0}] }} }}
                          federate.ledger = {{ type = "Ledger", count = 3, pin = {{ cycle = [{0}] }} }}
                          connect = [{{ from = "gate", to = "ledger" }}])",
                       pins);
  };
  launch(3, federation("0, 0, 1"));
  start_broker();
  counts_at_exit(start_bridge(gates_in));
  for (const char* pins : {"1, 0, 0", "2", "0, 1, 2"}) {
    SCOPED_TRACE(pins);
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
    write("books.toml", fmt::format("module = \"{}\"\n{}", module_, federation(pins)));
    Program& change = command({"change", "books.toml"});
    ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
    run_all();
    first_kept_ = sent_ + 1;
    expect_all_booked_through_a_start(3);
  }
}

TEST_F(BridgeQueues, QueuesThatWereMadeSinceABackupAreDrainedAfterItsRestore) {
  launch(3, two_pinned_ledgers);
  start_broker();
  constexpr std::string_view one_gate = "[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n";
  counts_at_exit(start_bridge(one_gate));
  ASSERT_EQ(command({"backup", "monday"}).exit_code(), 0);
  counts_at_exit(start_bridge(gates_in));
  for (const int node : {0, 1, 2}) kill_node(node);
  send(0, 1, 5);
  fs::remove_all(folder_ / "tagwarden-data");
  ASSERT_EQ(command({"restore", "monday", "books.toml"}).exit_code(), 0);

  run_all();
  start_bridge(one_gate);
  send(0, 6, 10);
  expect_booked(0, 10);
}

TEST_F(BridgeQueues, ABrokerThatKeepsNoListIsServedOnlyIfTheFileSaysSo) {
  launch(3, two_pinned_ledgers);
  write("acl", "topic readwrite gates/#\ntopic read tagwarden/#\n");
  start_broker("allow_anonymous true\nacl_file acl");
  expect_failure(try_bridge(gates_in), "say keeps_list = false");
  broker_.terminate();
  start_broker("allow_anonymous true\nretain_available false");
  expect_failure(try_bridge(gates_in), "it retains no messages");
  EXPECT_EQ(in_broker_log("Received PUBLISH from quay-list (d0, q1, r1"), 0);
  EXPECT_EQ(in_broker_log("gates/0"), 0) << "a queue has subscribed that is on no list";
  start_bridge(gates_in, "keeps_list = false");
  send(0, 1, 5);
  expect_booked(0, 5);
}

TEST_F(BridgeQueues, ABrokerThatHasForgottenEverythingGetsTheListAgain) {
  launch(3, two_pinned_ledgers);
  start_broker();
  start_bridge(gates_in);
  broker_.terminate();
  start_broker();
  await("the list", [&] { return in_broker_log("Received PUBLISH from quay-list (d0, q1, r1") > 0; });
}

TEST_F(BridgeQueues, TheBrokersListCannotMakeItEraseAnotherClientsSession) {
  launch(3, two_pinned_ledgers);
  start_broker();
  Device(port_, "none").publish("tagwarden/quay/queues", R"([{"name":"crane","filters":["gates/0"]}])", true);
  counts_at_exit(start_bridge(gates_in));
  EXPECT_EQ(in_broker_log("as crane"), 0);
}

TEST_F(BridgeQueues, AWildcardLeavesAnotherShardsTopicToThatOnesQueue) {
  launch(3, two_pinned_ledgers);
  start_broker();
  const std::string the_rest = "[[in]]\ntopic = 'gates/#'\nport = 'gate[0]'\nat_least_once = true\n";
  counts_at_exit(start_bridge(the_rest));
  send(1, 1, 5);
  start_bridge(the_rest + "[[in]]\ntopic = 'gates/1'\nport = 'gate[1]'\nat_least_once = true\n");
  send(1, 6, 10);
  send(0, 1, 5);
  expect_booked(0, 5);
  send(1, 11, 11);
  expect_booked(1, 11);
}

TEST_F(BridgeQueues, AFormerQueueThatTheBrokerHasForgottenIsAGap) {
  launch(3, two_pinned_ledgers);
  start_broker();
  counts_at_exit(start_bridge("[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n"));
  broker_.terminate();
  start_broker();
  EXPECT_EQ(counts_at_exit(start_bridge(gates_in))["gaps"], 1);
}

TEST_F(BridgeQueues, AFormerQueueStaysWhileTheBrokerRefusesItsEndMark) {
  launch(3, two_pinned_ledgers);
  write("acl", "topic readwrite gates/#\ntopic read tagwarden/#\ntopic write tagwarden/quay/queues\n");
  start_broker("allow_anonymous true\nacl_file acl");
  counts_at_exit(start_bridge("[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n"));
  send(0, 1, 5);
  Program& bridge = try_bridge(gates_in);
  bridge.await_text("it refused a message on tagwarden/quay/end");
  send(0, 6, 10);
  write("acl", "topic readwrite #\n");
  ::kill(broker_.id(), SIGHUP);
  expect_booked(0, 10);
  EXPECT_EQ(counts_at_exit(bridge)["gaps"], 0);
}

TEST_F(BridgeQueues, AnEditThatIsUndoneDuringItsDrainKeepsTheOrder) {
  launch(3, two_pinned_ledgers);
  write("acl", "topic readwrite gates/#\ntopic read tagwarden/#\ntopic write tagwarden/quay/queues\n");
  start_broker("allow_anonymous true\nacl_file acl");
  constexpr std::string_view one_gate = "[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n";
  counts_at_exit(start_bridge(one_gate));
  send(0, 1, 5);
  Program& edited = try_bridge(gates_in);
  edited.await_text("it refused a message on tagwarden/quay/end");
  counts_at_exit(edited);
  send(0, 6, 10);
  Program& undone = try_bridge(one_gate);
  undone.await_text("it refused a message on tagwarden/quay/end");
  send(0, 11, 15);
  write("acl", "topic readwrite #\n");
  ::kill(broker_.id(), SIGHUP);
  undone.await_text("the bridge is ready");
  expect_booked(0, 15);
  EXPECT_THAT(undone.err(), testing::HasSubstr("quay-in has yet to be drained"));
  EXPECT_EQ(counts_at_exit(undone)["gaps"], 0);

  send(0, 16, 20);
  start_bridge(one_gate);
  expect_booked(0, 20);
}

TEST_F(BridgeQueues, AnEditThatOneShardMissesAndAnUndoThatTheOtherMissesKeepTheOrder) {
  launch(3, two_pinned_ledgers);
  start_broker();
  counts_at_exit(start_bridge(gates_in));
  kill_node(0);
  send(0, 1, 5);
  Program& edited =
      try_bridge(std::string{gates_in} + "[[in]]\ntopic = 'side'\nport = 'gate[0]'\nid = 'amount'\n");
  edited.await_text("which an earlier bridge has left");
  send(1, 1, 5);
  expect_booked(1, 5);
  crash(edited);
  send(0, 6, 10);
  run_node(0);
  connect().subscribe<Balance>({.ports = {"ledger[0]"}});  // Waits for its leader.
  kill_node(1);
  try_bridge(gates_in);
  expect_booked(0, 5);
  send(0, 11, 15);
  run_node(1);
  expect_booked(0, 15);
}

TEST_F(BridgeQueues, AnEditWaitsForADeadShardWhileTheOldQueueServesTheOther) {
  launch(3, two_pinned_ledgers);
  start_broker();
  counts_at_exit(start_bridge("[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n"));
  kill_node(1);
  Program& edited = try_bridge(gates_in);
  send(0, 1, 5);
  expect_booked(0, 5);
  run_node(1);
  edited.await_text("the bridge is ready");
  send(0, 6, 10);
  send(1, 1, 5);
  expect_booked(0, 10);
  expect_booked(1, 5);
}

TEST_F(BridgeQueues, AnEndMarkIsNoMessageForARouteThatTakesEveryTopic) {
  launch(3, two_pinned_ledgers);
  start_broker();
  counts_at_exit(start_bridge(gates_in));
  Program& bridge = start_bridge("[[in]]\ntopic = '#'\nport = 'gate[0]'\nid = 'amount'\n");
  send(0, 1, 5);
  expect_booked(0, 5);
  EXPECT_EQ(counts_at_exit(bridge)["rejected"], 0) << bridge.err();
}

TEST_F(BridgeQueues, ABridgeEndsOnceALaterOneHasTakenItsQueues) {
  launch(3, two_pinned_ledgers);
  start_broker();
  Program& old = start_bridge(gates_in);
  start_bridge(gates_in);
  expect_failure(old, "another client has opened session");
  for (const int gate : {0, 1}) {
    send(gate, 1, 5);
    expect_booked(gate, 5);
  }
}

TEST_F(BridgeQueues, ABrokerThatNamesSessionsByTheLoginIsRefusedAndKeepsItsMessages) {
  launch(3, two_pinned_ledgers);
  start_broker("allow_anonymous true\nuse_username_as_clientid true");
  constexpr std::string_view one_shard = "[[in]]\ntopic = 'gates/0'\nport = 'gate[0]'\nid = 'amount'\n";
  const std::string login = "username = 'quay'";
  counts_at_exit(start_bridge(one_shard, login));
  publish_with_tool({"-u", "gate", "-t", "gates/0", "-m", amount(1)});
  expect_failure(try_bridge(gates_in, login), "gate[0] and gate[1] are on different shards");
  start_bridge(one_shard, login);
  expect_booked(0, 1);
}

}  // namespace
}  // namespace tw::test
