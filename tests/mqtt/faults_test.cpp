// Whatever stops, each message that the broker has confirmed is saved once, or accounted for.

#include "client/relay.hpp"
#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

class BridgeFaults : public Bridge {
 protected:
  void send(std::int64_t first, std::int64_t last) const {
    Device device(port_, "none");
    for (std::int64_t value = first; value <= last; ++value)
      device.publish("gates/north/charge", amount(value));
  }

  /// The node saves the first of what `sends` publishes, and the broker gets no acknowledgement.
  void kill_bridge_after_a_save(std::string_view routes, const std::function<void()>& sends,
                                const std::string& id = "") {
    Client client = connect();
    const auto balances = client.subscribe<Balance>({.ports = {"ledger"}});
    Program& bridge = start_bridge(routes);
    if (!id.empty()) show_key(bridge, "gates/north/charge", id);
    nodes_[0]->signal(SIGSTOP);
    sends();
    bridge.await_text("no answer");
    bridge.signal(SIGSTOP);
    nodes_[0]->signal(SIGCONT);
    ASSERT_TRUE(balances->next(long_enough));
    crash(bridge);
  }

  /// The node is left paused.
  void restart_broker_while_bridge_holds_fifty() {
    launch(1);
    start_broker();
    bridge_ = &start_bridge(gate_in, "keepalive = '5s'");
    nodes_[0]->signal(SIGSTOP);
    send(1, 50);
    // It sends the second of these after it has read all that came before the first.
    const std::size_t pings = in_broker_log("Received PINGREQ from quay-in");
    await("pings", [&] { return in_broker_log("Received PINGREQ from quay-in") > pings + 2; });
    broker_.terminate();
    start_broker();
  }

  void expect_booked(std::int64_t last) const {
    expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, last);
  }

  Program* bridge_ = nullptr;
};

TEST_F(BridgeFaults, AKilledBridgeSavesNothingTwice) {
  launch(1);
  start_broker();
  kill_bridge_after_a_save(gate_in, [&] { send(1, 300); });
  start_bridge(gate_in);
  send(301, 301);
  expect_booked(301);
}

TEST_F(BridgeFaults, ABridgeThatAnotherReaderHasOvertakenGoesOnFromTheDurablePlace) {
  launch(1,
         "ingress.gate = {}\nfederate.ledger.type = 'Ledger'\nconnect = [{ from = 'gate', to = 'ledger' }]\n"
         "subscriber.charges.from = 'gate'\nretention = { quota = '16MiB', replay_window = '0s' }\n");
  start_broker();
  Device device(port_, "charges");
  Program& bridge = start_bridge("[[out]]\ndurable = 'charges'\ntopic = 'charges'\n");
  // With no connection, its place is not moved on.
  bridge.signal(SIGSTOP);
  kill_node(0);
  run_node(0);
  await_health();
  Client client = connect();
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate");
  const auto other = client.subscribe<Charge>({.durable = "charges"});
  constexpr std::int64_t more_than_the_quota = 24;
  for (std::int64_t sent = 1; sent <= more_than_the_quota; ++sent) {
    publisher->publish(gate, {sent, std::string(1'000'000, 'x')});
    ASSERT_TRUE(other->next(long_enough));
    other->acknowledge();
    other->flush();
  }
  publisher->wait_saved(publisher->publish(gate, {more_than_the_quota + 1}));
  bridge.signal(SIGCONT);
  EXPECT_EQ(json::parse(device.listen(1).at(0).payload).at("amount"), more_than_the_quota + 1);
  counts_at_exit(bridge);
}

TEST_F(BridgeFaults, EqualValuesByOverlappingRoutesAreEachSavedOnce) {
  launch(1);
  start_broker();
  const std::string routes =
      "[[in]]\ntopic = 'gates/+/charge'\nport = 'gate'\nid = 'serial'\n"
      "[[in]]\ntopic = 'gates/north/+'\nport = 'gate'\nid = 'serial'\n";
  Device device(port_, "none");
  int serial = 0;
  const auto publish = [&](int value) {
    device.publish("gates/north/charge", json{{"amount", value}, {"serial", ++serial}}.dump());
  };
  kill_bridge_after_a_save(
      routes,
      [&] {
        for (int each = 0; each < 200; ++each) publish(1);
      },
      "serial");
  start_bridge(routes);
  publish(1000);
  const auto balances = connect().subscribe<Balance>({.durable = "books"});
  Balance balance;
  while (balance.amount != 1000) balance = balances->next(long_enough).value().as<Balance>();
  EXPECT_EQ(balance.total, 1200);
}

TEST_F(BridgeFaults, AStopDuringAnOutageSavesNothingTwice) {
  launch(1);
  start_broker();
  Client client = connect();
  const auto balances = client.subscribe<Balance>({.ports = {"ledger"}});
  Program& bridge = start_bridge(gate_in);
  nodes_[0]->signal(SIGSTOP);
  send(1, 50);
  bridge.await_text("no answer");
  bridge.signal(SIGTERM);
  EXPECT_EQ(bridge.exit_code(), 2);
  nodes_[0]->signal(SIGCONT);
  start_bridge(gate_in);
  send(51, 51);
  expect_balances(*balances, 1, 51);
}

TEST_F(BridgeFaults, AChangeKeepsWhatTellsAResend) {
  launch(1);
  start_broker();
  kill_bridge_after_a_save(gate_in, [&] { send(1, 50); });
  ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  nodes_[0]->exit_code();
  write("books.toml", read_text(folder_ / "books.toml") + "[subscriber.more]\nfrom = 'metered'\n");
  ASSERT_EQ(command({"change", "books.toml"}).exit_code(), 0);
  run_node(0);
  start_bridge(gate_in);
  send(51, 51);
  expect_booked(51);
}

TEST_F(BridgeFaults, RoutesCarryOnThroughAStoppedApplyAndSaveNothingTwice) {
  const auto bank = [](int count, int step) {
    return fmt::format(R"(ingress.gate = {{ count = {0}, pin = {{ step = {1} }} }}
                          federate.ledger = {{ type = "Ledger", count = {0}, pin = {{ step = {1} }} }}
                          subscriber.books.from = "ledger"
                          connect = [{{ from = "gate", to = "ledger" }}])",
                       count, step);
  };
  launch(3, bank(2, 1));
  start_broker();
  Client client = connect();
  const auto balances = client.subscribe<Balance>({.ports = {"ledger[1]"}});
  Program& bridge = start_bridge(
      "[[in]]\ntopic = 'gates/{}'\nport = 'gate'\nat_least_once = true\n"
      "[[out]]\ntopic = 'books/{}'\ndurable = 'books'\n");
  Device device(port_, "books/2");
  write("next.toml", fmt::format("module = \"{}\"\n{}", module_, bank(3, 2)));
  Program& apply = command({"apply", "next.toml", "--stop", "--timeout=90s"});
  int sent = 0;
  await("the bridge to meet the change", [&] {
    for (int each = 0; each < 5; ++each) device.publish("gates/1", amount(++sent));
    return bridge.err().find("the federation has changed") != std::string::npos;
  });
  ASSERT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
  device.publish("gates/1", amount(++sent));
  expect_balances(*balances, 1, sent);
  await("its subscription for the new member", [&] { return in_broker_log("gates/2 (QoS 1)") > 0; });
  device.publish("gates/2", amount(1));
  await("the new member's balance", [&] { return in_broker_log("'books/2'") > 0; });
  EXPECT_EQ(counts_at_exit(bridge)["saved"], sent + 1);
}

TEST_F(BridgeFaults, WhatIsInFlightDuringAnOutageOutlivesTheBrokerAndTheBridge) {
  launch(1);
  start_broker(advised_settings());
  Program& bridge = start_bridge(gate_in);
  kill_node(0);
  send(1, 50);
  await("the broker's disk",
        [&] { return read_text(folder_ / "mosquitto.db").find(amount(50)) != std::string::npos; });
  broker_.terminate();
  crash(bridge);
  start_broker(advised_settings());
  run_node(0);
  start_bridge(gate_in);
  send(51, 51);
  expect_booked(51);
}

TEST_F(BridgeFaults, WhatWasSentToAFrozenBridgeOutlivesTheBrokerAndTheBridge) {
  launch(1);
  start_broker(advised_settings());
  Program& bridge = start_bridge(gate_in);
  bridge.signal(SIGSTOP);
  Device device(port_, "none");
  for (int value = 1; value <= 50; ++value) device.publish("gates/north/charge", amount(value));
  device.publish("elsewhere", "It confirms this once it is done with the last.");
  broker_.terminate();
  crash(bridge);
  start_broker(advised_settings());
  start_bridge(gate_in);
  send(51, 51);
  expect_booked(51);
}

TEST_F(BridgeFaults, ABrokerThatNamesSessionsByTheLoginLosesNothingToASpare) {
  launch(1);
  start_broker("allow_anonymous true\nuse_username_as_clientid true");
  const auto start = [&]() -> Program& {
    return start_bridge(gate_in, "username = 'quay'\nkeepalive = '5s'");
  };
  const auto publish = [&](int value) {
    publish_with_tool({"-u", "gate", "-t", "gates/north/charge", "-m", amount(value)});
  };
  Program& first = start();
  first.await_text("there is no spare session");
  EXPECT_EQ(counts_at_exit(first)["gaps"], 0);
  EXPECT_THAT(first.err(), testing::Not(HasSubstr("no connection")));
  publish(1);
  start();
  publish(2);
  expect_booked(2);
}

TEST_F(BridgeFaults, WhatItHasReadOutlivesABrokerThatKeepsNothing) {
  restart_broker_while_bridge_holds_fifty();
  nodes_[0]->signal(SIGCONT);
  bridge_->await_text("connected to the broker");
  send(51, 51);
  expect_booked(51);
}

TEST_F(BridgeFaults, WhatItHasReadDoesNotWaitBehindMessagesAtQosZero) {
  restart_broker_while_bridge_holds_fifty();
  const process::child chatter("/usr/bin/env", "mosquitto_pub", "-p", std::to_string(port_), "-t",
                               "gates/south/charge", "-m", amount(0), "--repeat", "100000", "--repeat-delay",
                               "0.005");
  await("the chatter", [&] { return in_broker_log("gates/south/charge") > 0; });
  nodes_[0]->signal(SIGCONT);
  expect_booked(50);
}

TEST_F(BridgeFaults, AGapIsReportedThoughALostTryHasLeftANewSession) {
  launch(1);
  start_broker();
  counts_at_exit(start_bridge(gate_in));
  EXPECT_EQ(counts_at_exit(start_bridge(gate_in))["gaps"], 0);
  broker_.terminate();
  start_broker();
  run_tool("mosquitto_sub",
           {"-V", "5", "-p", std::to_string(port_), "-i", "quay-in", "-c", "-x", "9999", "-t", "none", "-E"});
  EXPECT_EQ(counts_at_exit(start_bridge(gate_in))["gaps"], 1);
}

TEST_F(BridgeFaults, AReadingThatExpiresDuringAnOutageIsNotStamped) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(gate_in);
  kill_node(0);
  const auto expiring = [&](std::int64_t value, const char* seconds) {
    publish_with_tool({"-t", "gates/north/charge", "-m", amount(value), "-D", "publish",
                       "message-expiry-interval", seconds});
  };
  expiring(99, "2");
  expiring(1, "3600");
  std::this_thread::sleep_for(2100ms);
  run_node(0);
  expect_booked(1);
  EXPECT_EQ(counts_at_exit(bridge)["stale"], 1);
}

TEST_F(BridgeFaults, AReadingThatExpiresOnItsWayToTheNodeIsNotStamped) {
  launch(1);
  Client client = connect();
  const auto publisher = client.publisher({.session = "relay"});
  auto& relay = dynamic_cast<client::Relay&>(*publisher);
  const RawPort gate = relay.raw_ports("gate").front();
  const Time now = relay.progress({&gate, 1}).front().time;
  nodes_[0]->signal(SIGSTOP);
  for (const auto& [value, life] : {std::pair<std::int64_t, Duration>{99, 1s}, {1, 1h}}) {
    Bytes payload;
    encode(payload, Charge{value});
    relay.relay(gate, {payload}, {.last_stamp = now + life});
  }
  std::this_thread::sleep_for(1100ms);
  nodes_[0]->signal(SIGCONT);
  relay.flush();
  expect_booked(1);
}

TEST_F(BridgeFaults, AfterAPauseOnlyWhatHasExpiredIsLeftOut) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(gate_in);
  const auto expiring = [&](std::int64_t value, const char* seconds) {
    publish_with_tool({"-t", "gates/north/charge", "-m", amount(value), "-D", "publish",
                       "message-expiry-interval", seconds});
  };
  bridge.signal(SIGSTOP);
  expiring(99, "2");
  std::this_thread::sleep_for(21s);
  expiring(1, "20");
  bridge.signal(SIGCONT);
  send(2, 2);
  expect_booked(2);
}

TEST_F(BridgeFaults, ItStartsWithoutAShardThatIsDownAndTakesItUpLater) {
  launch(3, two_pinned_ledgers);
  start_broker();
  kill_node(1);
  Device by_bank(port_, "bank/0");
  Device alone(port_, "alone/0");
  Device late(port_, "+/1");
  Program& bridge = try_bridge(
      "[[out]]\ntopic = 'alone/1'\nport = 'ledger[1]'\ndeadline = '1h'\n"
      "[[out]]\ntopic = 'alone/0'\nport = 'ledger[0]'\ndeadline = '1h'\n"
      "[[out]]\ntopic = 'bank/{}'\nport = 'ledger'\ndeadline = '1h'\n"
      "[[in]]\ntopic = 'gate'\nport = 'gate[1]'\nid = 'amount'\n");
  Client client = connect();
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate[0]");
  for (Device* device : {&by_bank, &alone}) {
    device->listen([&](const auto& so_far) {
      publisher->publish(gate, {1});
      publisher->flush();
      return !so_far.empty();
    });
  }
  EXPECT_THAT(bridge.err(), testing::Not(HasSubstr("is ready")));
  run_node(1);
  bridge.await_text("the bridge is ready");
  alone.publish("gate", amount(2));
  late.listen(2);
}

TEST_F(BridgeFaults, ALogThatCannotBeWrittenStopsNothing) {
  launch(1);
  start_broker();
  next_wrapper_ = {"sh", "-c", "exec \"$@\" 2>/dev/full", "sh"};
  Program& bridge = try_bridge(gate_in);
  await("the subscription", [&] { return in_broker_log("quay-in 1 gates/+/charge") > 0; });
  Device(port_, "none").publish("gates/north/charge", "nonsense");
  send(1, 2);
  expect_booked(2);
  EXPECT_EQ(counts_at_exit(bridge)["rejected"], 1);
}

TEST_F(BridgeFaults, AMessageThatWasOvertakenIsAGapAndASecondCopyIsNone) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(meter_in);
  Device device(port_, "none");
  std::size_t sent = 0;
  for (const int tag : {2, 2, 1}) {
    device.publish("meter", reading(1ms * tag, tag));
    ++sent;
    await("the acknowledgement", [&] { return in_broker_log("Received PUBACK from quay-in") == sent; });
  }
  EXPECT_EQ(counts_at_exit(bridge)["gaps"], 1);
}

TEST_F(BridgeFaults, TaggedMessagesDoNotWaitWhereOthersCanOvertakeThem) {
  launch(1);
  start_broker();
  start_bridge(meter_in);
  nodes_[0]->signal(SIGSTOP);
  constexpr int count = 1500;
  Device device(port_, "none");
  for (int value = 1; value <= count; ++value) device.publish("meter", reading(1us * value, value));
  const Device after_the_last(port_, "none");
  EXPECT_EQ(in_broker_log("Sending PUBLISH to quay-in"), count);
  nodes_[0]->signal(SIGCONT);
  expect_balances(*connect().subscribe<Balance>({.ports = {"metered"}, .from_start = true}), 1, count);
}

TEST_F(BridgeFaults, WhatIsDroppedIsKeptInAFile) {
  launch(1);
  start_broker();
  start_bridge(std::string{gate_in} + std::string{meter_in});
  Device device(port_, "none");
  device.publish("gates/north/charge", "\xFF{");
  device.publish("meter", reading(2ms, 1));
  device.publish("meter", reading(1ms, 2));
  await("the acknowledgements", [&] { return in_broker_log("Received PUBACK from quay-in") == 3; });
  const std::vector<json> lines = json_lines(read_text(folder_ / "quay-oversized/dropped.jsonl"));
  ASSERT_EQ(lines.size(), 2);
  EXPECT_EQ(lines[0].at("payload_hex"), "ff7b");
  EXPECT_EQ(lines[1].at("payload"), reading(1ms, 2));
  EXPECT_EQ(lines[1].at("topic"), "meter");
}

TEST_F(BridgeFaults, ACommandExpiresByTheWallClockThoughTheNodesAreAhead) {
  create(1);
  start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0", "--fault=at=0s,node=0,skew=48h"});
  await("the node's clock", [&] { return connect().now() > 47h; });
  start_broker();
  Device device(port_, "brake");
  start_bridge("[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '30min'\n");
  charge(*connect().publisher(), 1, 1);
  const std::chrono::milliseconds expires{
      std::stoll(device.listen(1).front().properties.at("expires_unix_ms"))};
  EXPECT_LE(expires, std::chrono::system_clock::now().time_since_epoch() + 30min);
}

TEST_F(BridgeFaults, AnOutageThatTheTimeLeftOutMutesNoLaterConnection) {
  create(1);
  Program& node = start(
      {"node", "books.toml", "--cluster=cluster.toml", "--name=node0", "--fault=at=0s,node=0,skew=48h"});
  await("the node's clock", [&] { return connect().now() > 47h; });
  start_broker();
  Program& bridge = start_bridge("[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '30min'\n");
  const auto command_until_one_is_sent = [&] {
    const std::size_t before = in_broker_log("Received PUBLISH");
    await("a command", [&] {
      charge(*connect().publisher(), 1, 1);
      return in_broker_log("Received PUBLISH") > before;
    });
  };
  command_until_one_is_sent();
  crash(node);
  std::this_thread::sleep_for(4s);
  start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0"});
  command_until_one_is_sent();

  broker_.terminate();
  start_broker();
  Device device(port_, "brake");
  bridge.await_text("connected to the broker");
  charge(*connect().publisher(), 1, 1);
  EXPECT_FALSE(device.listen(1).empty());
}

TEST_F(BridgeFaults, AnOversizedEventWithALongIdIsKept) {
  std::string key;
  for (int letter = 0; letter < 90; ++letter) key += "港";
  launch(1, fmt::format("ingress.gate = {{ rows = [{{ name = '{0}' }}], key = 'name' }}\n"
                        "federate.ledger.type = 'Ledger'\nconnect = [{{ from = 'gate', to = 'ledger' }}]\n"
                        "subscriber.charges.from = 'gate[{0}]'\n",
                        key));
  start_broker("allow_anonymous true\nmessage_size_limit 1000");
  const auto publisher = connect().publisher();
  publisher->wait_saved(publisher->publish(publisher->port<Charge>("gate"), {2, std::string(2000, 'x')}));
  Program& bridge = start_bridge("[[out]]\ntopic = 'charges'\ndurable = 'charges'\n");
  bridge.await_text("too large");
  EXPECT_THAT(bridge.err(), HasSubstr("so it is kept in"));
}

TEST_F(BridgeFaults, ACertificateMustHaveTheBrokersAddress) {
  launch(1);
  for (const auto& [name, accepted] :
       {std::pair{"DNS:*.0.0.1", false}, {"IP:10.0.0.9", false}, {"IP:127.0.0.1", true}}) {
    run_tool("openssl", {"req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                         "-subj", "/CN=127.0.0.1", "-addext", std::string{"subjectAltName="} + name,
                         "-keyout", "site.key", "-out", "site.pem"});
    start_broker("allow_anonymous true\ncafile site.pem\ncertfile site.pem\nkeyfile site.key");
    write("bridge.toml",
          fmt::format("[broker]\nhost = '127.0.0.1'\nport = {}\nclient_id = 'quay'\nca_file = 'site.pem'\n{}",
                      port_, gate_in));
    Program& bridge = command({"mqtt", "bridge.toml"});
    const auto said = [&](const char* text) { return bridge.err().find(text) != std::string::npos; };
    await("a verdict", [&] { return said("is ready") || said("TLS with the broker failed"); });
    EXPECT_EQ(said("is ready"), accepted) << name;
    broker_.terminate();
  }
}

}  // namespace
}  // namespace tw::test
