#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

using testing::ElementsAre;
using testing::Not;

std::vector<std::int64_t> amounts(const std::vector<Device::Heard>& heard) {
  std::vector<std::int64_t> found;
  found.reserve(heard.size());
  for (const Device::Heard& each : heard) found.push_back(json::parse(each.payload).at("amount"));
  return found;
}

TEST_F(Bridge, AcknowledgesNothingThatIsNotSaved) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  Program& first = start_bridge(gate_in);
  nodes_[0]->signal(SIGSTOP);
  for (int value = 1; value <= 50; ++value) device.publish("gates/north/charge", amount(value));
  first.await_text("no answer");
  EXPECT_GT(in_broker_log("Sending PUBLISH to quay-in"), 0);
  EXPECT_EQ(in_broker_log("Received PUBACK from quay-in"), 0);

  crash(first);
  kill_node(0);
  run_node(0);
  Program& second = start_bridge(gate_in);
  device.publish("gates/south/charge", amount(51));
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 51);
  EXPECT_EQ(counts_at_exit(second)["saved"], 51);
  await("the acknowledgements", [&] { return in_broker_log("Received PUBACK from quay-in") == 51; });
}

TEST_F(Bridge, KeepsItsConnectionThroughAnOutageSoThatNothingComesTwice) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  start_bridge(gate_in, "keepalive = '5s'");
  nodes_[0]->signal(SIGSTOP);
  device.publish("gates/north/charge", amount(1));
  const std::size_t before = in_broker_log("Received PINGREQ from quay-in");
  await("pings or a hang-up", [&] {
    return in_broker_log("Received PINGREQ from quay-in") >= before + 2 ||
           in_broker_log("exceeded timeout") > 0;
  });
  EXPECT_EQ(in_broker_log("Received PUBACK from quay-in"), 0);
  nodes_[0]->signal(SIGCONT);
  device.publish("gates/north/charge", amount(2));
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 2);
}

TEST_F(Bridge, KilledNodesMakeNoGapOrDuplicate) {
  launch(3);
  start_broker();
  Device device(port_, "none");
  start_bridge(gate_in);
  for (int value = 1; value <= 800; ++value) {
    device.publish("gates/north/charge", amount(value));
    if (value % 200 != 50) continue;
    const NodeId node = value / 200 % 3;
    kill_node(node);
    run_node(node);
  }
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 800);
}

TEST_F(Bridge, TaggedMessagesAreSavedOnceThoughTheyComeAgain) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  constexpr std::string_view route = "[[in]]\ntopic = 'meter'\nport = 'meter'\nformat = 'envelope'\n";
  const auto send = [&](int value) {
    device.publish("meter", json{{"tag", fmt::format("{}us", value)}, {"value", {{"amount", value}}}}.dump());
  };
  Client client = connect();
  const auto balances = client.subscribe<Balance>({.ports = {"metered"}});

  // The paused node saves these once it wakes, but by then the bridge is dead and has acknowledged none.
  Program& first = start_bridge(route);
  nodes_[0]->signal(SIGSTOP);
  for (int value = 1; value <= 20; ++value) send(value);
  first.await_text("no answer");
  first.signal(SIGSTOP);
  nodes_[0]->signal(SIGCONT);
  expect_balances(*balances, 1, 1);
  crash(first);

  Program& second = start_bridge(route);
  send(21);
  expect_balances(*balances, 2, 21);
  const json counts = counts_at_exit(second);
  EXPECT_GT(counts["repeated"], 0);
  EXPECT_EQ(counts["repeated"].get<int>() + counts["saved"].get<int>(), 21);
}

TEST_F(Bridge, OverlappingAndEarlierRoutesMakeNoDuplicate) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  Client client = connect();
  const auto balances = client.subscribe<Balance>({.durable = "books"});
  Program& first = start_bridge(std::string{gate_in} +
                                "[[in]]\ntopic = 'gates/north/charge'\nport = 'gate'\nat_least_once = true");
  for (const int value : {1, 2}) device.publish("gates/north/charge", amount(value));
  device.publish("gates/south/charge", amount(3));
  expect_balances(*balances, 1, 3);
  counts_at_exit(first);

  // The session keeps what waits under the old subscriptions.
  device.publish("gates/north/charge", amount(4));
  start_bridge("[[in]]\ntopic = 'gates/#'\nport = 'gate'\nat_least_once = true");
  device.publish("gates/north/charge", amount(5));
  device.publish("gates/south/charge", amount(6));
  device.publish("gates/west", amount(7));
  expect_balances(*balances, 4, 7);
}

TEST_F(Bridge, ACleanStopAmidABacklogMakesNoDuplicate) {
  launch(1);
  start_broker();
  counts_at_exit(start_bridge(gate_in));
  constexpr int backlog = 20'000;
  std::string lines;
  for (int value = 1; value <= backlog; ++value) lines += amount(value) + '\n';
  write("lines", lines);
  ASSERT_EQ(process::system("/usr/bin/mosquitto_pub", "-p", std::to_string(port_), "-t", "gates/north/charge",
                            "-q", "1", "-l", process::std_in < (folder_ / "lines").string()),
            0);
  for (int restart = 0; restart < 3; ++restart) counts_at_exit(start_bridge(gate_in));
  start_bridge(gate_in);
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, backlog);
}

TEST_F(Bridge, ALaterBridgeSaysThatItsSessionIsForgotten) {
  launch(1);
  start_broker();
  Program& first = start_bridge(gate_in);
  Device(port_, "none").publish("gates/north/charge", amount(1));
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 1);
  counts_at_exit(first);
  EXPECT_THAT(first.err(), Not(HasSubstr("forgotten")));
  broker_.terminate();
  start_broker();
  EXPECT_THAT(start_bridge(gate_in).err(), HasSubstr("has forgotten the bridge's session"));
}

TEST_F(Bridge, ReportsAGapThoughItHadSavedNothingYet) {
  launch(1);
  Program& early = try_bridge(gate_in);
  early.await_text("no connection to the broker");
  counts_at_exit(early);
  start_broker();
  EXPECT_EQ(counts_at_exit(start_bridge(gate_in))["gaps"], 0);
  Device(port_, "none").publish("gates/north/charge", amount(1));
  broker_.terminate();
  start_broker();
  Program& bridge = start_bridge(gate_in);
  EXPECT_THAT(bridge.err(), HasSubstr("has forgotten the bridge's session"));
  EXPECT_EQ(counts_at_exit(bridge)["gaps"], 1);
}

TEST_F(Bridge, TheAdvisedSettingsOutliveAKilledBroker) {
  launch(1);
  start_broker(advised_settings());
  counts_at_exit(start_bridge(gate_in));
  Device device(port_, "none");
  for (int value = 1; value <= 100; ++value) device.publish("gates/north/charge", amount(value));
  // Mosquitto saves just after it confirms. It has done so once it answers somebody else.
  const Device other(port_, "none");
  broker_.terminate();
  start_broker(advised_settings());
  Program& bridge = start_bridge(gate_in);
  Device(port_, "none").publish("gates/north/charge", amount(101));
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 101);
  EXPECT_EQ(counts_at_exit(bridge)["gaps"], 0);
}

TEST_F(Bridge, ATagFarAheadCostsNoOtherReading) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  Program& bridge = start_bridge(meter_in);
  Client client = connect();
  const auto balances = client.subscribe<Balance>({.ports = {"metered"}});
  device.publish("meter", reading(1ms, 1));
  device.publish("meter", reading(client.now() + 1h, 99));
  device.publish("meter", R"({"progress": "2h"})");
  device.publish("meter", reading(2ms, 2));
  await("the acknowledgements", [&] { return in_broker_log("Received PUBACK from quay-in") == 4; });
  ASSERT_EQ(counts_at_exit(bridge)["rejected"], 2);
  EXPECT_THAT(bridge.err(), HasSubstr("ahead of the node's clock"));
  expect_balances(*balances, 1, 2);
}

TEST_F(Bridge, GoesByTheNodesClockAndNotByItsOwn) {
  create(1);
  start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0", "--fault=at=0s,node=0,skew=48h"});
  await("the node's clock", [&] { return connect().now() > 47h; });
  start_broker();
  Device device(port_, "brake");
  Program& bridge = start_bridge(std::string{meter_in} +
                                 "[[out]]\ntopic = 'brake'\nport = 'metered'\ndeadline = '30min'\n");
  device.publish("meter", reading(47h, 1));
  device.publish("meter", reading(connect().now(), 2));
  await("the acknowledgements", [&] { return in_broker_log("Received PUBACK from quay-in") == 2; });
  ASSERT_THAT(bridge.err(), Not(HasSubstr("dropped")));
  EXPECT_THAT(amounts(device.listen(1)), ElementsAre(2));
}

TEST_F(Bridge, TakesAMessageWithFieldsThatTheTypeLacks) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  Program& bridge = start_bridge(std::string{gate_in} + std::string{meter_in});
  device.publish("gates/north/charge", R"({"headerId": 7, "amount": 1, "actions": [{"id": 1}]})");
  device.publish("gates/north/charge", R"({"headerId": 8, "amount": 2})");
  device.publish("meter", R"({"serial": "x", "tag": "1ms", "value": {"amount": 1, "unit": "EUR"}})");
  await("the acknowledgements", [&] { return in_broker_log("Received PUBACK from quay-in") == 3; });
  ASSERT_EQ(counts_at_exit(bridge)["saved"], 3);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 2);
  const std::string said = bridge.err();
  for (const char* field : {"headerId", "actions", "serial", "unit"}) {
    EXPECT_THAT(said, HasSubstr(field));
    EXPECT_EQ(said.find(field), said.rfind(field));
  }
}

class Oversized : public Bridge, public testing::WithParamInterface<const char*> {
 protected:
  /// Each event once, through the one with that amount. A broker that hangs up makes some come again.
  static std::vector<std::int64_t> heard_through(Device& device, std::int64_t last) {
    std::vector heard =
        device.listen([&](const auto& all) { return std::ranges::count(amounts(all), last) > 0; });
    std::set<std::string> ids;
    std::erase_if(heard,
                  [&](const Device::Heard& each) { return !ids.insert(each.properties.at("id")).second; });
    return amounts(heard);
  }
};

INSTANTIATE_TEST_SUITE_P(Limits, Oversized, testing::Values("max_packet_size", "message_size_limit"),
                         [](const auto& limit) { return std::string{limit.param}; });

TEST_P(Oversized, AnEventIsSetAsideAndTheOthersGoOn) {
  launch(1, std::string{two_ledgers} + "[subscriber.charges]\nfrom = 'gate'\n");
  start_broker(fmt::format("allow_anonymous true\n{} 1000", GetParam()));
  Device device(port_, "charges");
  const std::string note(2000, 'x');
  const auto publisher = connect().publisher();
  charge(*publisher, 1, 1);
  publisher->publish(publisher->port<Charge>("gate"), {2, note});
  charge(*publisher, 3, 3);
  constexpr std::string_view route = "[[out]]\ntopic = 'charges'\ndurable = 'charges'\n";
  Program& first = start_bridge(route);
  first.await_text("too large");
  EXPECT_THAT(heard_through(device, 3), ElementsAre(1, 3));
  EXPECT_EQ(counts_at_exit(first)["oversized"], 1);
  const std::vector<fs::path> files{fs::directory_iterator{folder_ / "quay-oversized"}, {}};
  ASSERT_EQ(files.size(), 1);
  const json kept = json::parse(read_text(files[0]));
  EXPECT_EQ(kept["value"], (json{{"amount", 2}, {"note", note}}));
  EXPECT_THAT(first.err(), HasSubstr(kept["id"].get<std::string>()));

  start_bridge(route);
  charge(*publisher, 4, 4);
  EXPECT_THAT(heard_through(device, 4), ElementsAre(1, 3, 4));
}

TEST_P(Oversized, ACommandIsCountedAndTheOthersGoOn) {
  launch(1);
  start_broker(fmt::format("allow_anonymous true\n{} 1000", GetParam()));
  Device device(port_, "orders");
  Program& bridge = start_bridge("[[out]]\ntopic = 'orders'\nport = 'gate'\ndeadline = '1h'\n");
  const auto publisher = connect().publisher();
  publisher->publish(publisher->port<Charge>("gate"), {1, std::string(1000, 'x')});
  publisher->publish(publisher->port<Charge>("gate"), {2, std::string(800, 'x')});
  bridge.await_text("too large");
  EXPECT_THAT(heard_through(device, 2), ElementsAre(2));
  const json counts = counts_at_exit(bridge);
  EXPECT_EQ(counts["oversized"], 1);
  EXPECT_EQ(counts["sent"], 1);
}

TEST_P(Oversized, EachEventAroundTheLimitIsSentOrKept) {
  launch(1, std::string{two_ledgers} + "[subscriber.charges]\nfrom = 'gate'\n");
  start_broker(fmt::format("allow_anonymous true\n{} 1000", GetParam()));
  Device device(port_, "charges");
  const auto publisher = connect().publisher();
  const auto gate = publisher->port<Charge>("gate");
  for (std::size_t size = 900; size < 1000; ++size) publisher->publish(gate, {1, std::string(size, 'x')});
  charge(*publisher, 2, 2);

  // Until the folder can be made, nothing is given up.
  write("quay-oversized", "a file in its way");
  Program& bridge = start_bridge("[[out]]\ntopic = 'charges'\ndurable = 'charges'\n");
  bridge.await_text("its route waits");
  fs::remove(folder_ / "quay-oversized");
  const std::size_t heard = heard_through(device, 2).size();
  await("the others", [&] {
    std::error_code not_yet;
    return std::ranges::count_if(fs::directory_iterator{folder_ / "quay-oversized", not_yet},
                                 [](const fs::path& file) { return file.extension() == ".json"; }) +
               heard ==
           101;
  });
  EXPECT_GT(heard, 1);
}

TEST_F(Bridge, AcknowledgesNothingForAPortWhoseProgressIsFarAhead) {
  const auto federation = [](const char* max_ahead) {
    return fmt::format(R"(ingress.meter = {{ tags = "client", max_ahead = "{}" }}
                          federate.metered.type = "Ledger"
                          connect = [{{ from = "meter", to = "metered" }}])",
                       max_ahead);
  };
  const auto change_to = [&](const std::string& text, Arguments options) {
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    nodes_[0]->exit_code();
    write("books.toml", fmt::format("module = \"{}\"\n{}", module_, text));
    options.insert(options.begin(), {"change", "books.toml"});
    Program& change = command(options);
    ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
    run_node(0);
  };
  launch(1, federation("48h"));
  {
    const auto publisher = connect().publisher();
    publisher->wait_saved(publisher->publish(publisher->port<Charge>("meter"), {99}, Tag{24h}));
  }
  change_to(federation("10min"), {});
  start_broker();
  Program& first = start_bridge(meter_in);
  Device device(port_, "none");
  device.publish("meter", reading(connect().now(), 98));
  expect_failure(first, "rename the port");
  EXPECT_EQ(in_broker_log("Received PUBACK from quay-in"), 0);

  change_to(R"(ingress.gauge.tags = "client"
               federate.metered.type = "Ledger"
               connect = [{ from = "gauge", to = "metered" }])",
            {"--drop-state=meter", "--drop-messages=metered"});
  // The new port begins at the change, so it is too late for the reading that waited.
  start_bridge("[[in]]\ntopic = 'meter'\nport = 'gauge'\nformat = 'envelope'\n").await_text("already past");
  device.publish("meter", reading(connect().now() + 10ms, 1));
  expect_balances(*connect().subscribe<Balance>({.ports = {"metered"}, .from_start = true}), 1, 1);
}

TEST_F(Bridge, WaitsForATlsBrokerWhoseProxyHangsUp) {
  launch(1);
  using boost::asio::ip::tcp;
  tcp::acceptor proxy(io_, {boost::asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(port_)});
  proxy.non_blocking(true);
  Program& bridge = try_bridge(gate_in, "tls = true");
  // A proxy may hang up before or after it has read the greeting.
  for (const bool reads : {true, false, true}) {
    tcp::socket caller(io_);
    await("the bridge's call", [&] {
      boost::system::error_code none_yet;
      return !proxy.accept(caller, none_yet) || bridge.err().find("failed") != std::string::npos;
    });
    ASSERT_TRUE(caller.is_open()) << bridge.err();
    std::array<char, 16'384> greeting{};
    if (reads) caller.read_some(boost::asio::buffer(greeting));
  }
  proxy.close();
  counts_at_exit(bridge);
}

TEST_F(Bridge, DropsBadAndRetainedMessagesAndGoesOn) {
  launch(1);
  start_broker();
  Device device(port_, "none");
  device.publish("gates/north/charge", amount(99), true);
  Program& bridge = start_bridge(gate_in);
  for (const std::string& bad :
       {std::string{}, std::string{"{"}, std::string{R"({"amuont": 1})"}, std::string(100'000, '['),
        json{{"amount", 1}, {"note", std::string(2 << 20, 'x')}}.dump()})
    device.publish("gates/north/charge", bad);
  device.publish("gates/north/charge", "\xEF\xBB\xBF" + amount(1) + "\r\n");
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 1);
  EXPECT_EQ(counts_at_exit(bridge)["rejected"], 5);
  EXPECT_THAT(bridge.err(), HasSubstr("field 'amount': it is missing"));
}

TEST_F(Bridge, JoinsBanksByIndexInEitherEncoding) {
  launch(1,
         "[ingress.gate]\ncount = 3\n[federate.ledger]\ntype = 'Ledger'\ncount = 3\n"
         "[[connect]]\nfrom = 'gate'\nto = 'ledger'\n");
  start_broker();
  Device device(port_, "ledgers/#");
  start_bridge(
      "[[in]]\ntopic = 'gates/{}'\nport = 'gate'\nformat = 'encoded'\nid = '.'\n"
      "[[out]]\ntopic = 'ledgers/{}'\nport = 'ledger'\ndeadline = '1h'\nformat = 'envelope'\n");
  const Bytes charge = to_bytes(Charge{7});
  for (const char* topic : {"gates/3", "gates/2"}) device.publish(topic, {charge.begin(), charge.end()});
  const Device::Heard heard = device.listen(1).front();
  const json envelope = json::parse(heard.payload);
  EXPECT_EQ(heard.topic, "ledgers/2");
  EXPECT_EQ(envelope["value"], (json{{"amount", 7}, {"total", 7}}));
  EXPECT_EQ(envelope["id"], heard.properties.at("id"));
  EXPECT_EQ(envelope["expires_unix_ms"].dump(), heard.properties.at("expires_unix_ms"));
}

TEST_F(Bridge, NoRestartSendsACommandAgain) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  constexpr std::string_view route = "[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '1h'\n";
  Client client = connect();
  const auto publisher = client.publisher();
  Program& first = start_bridge(route);
  charge(*publisher, 1, 2);
  device.listen(2);

  kill_node(0);
  run_node(0);
  charge(*publisher, 3, 3);
  device.listen(3);

  crash(first);
  charge(*publisher, 4, 4);
  start_bridge(route);
  charge(*publisher, 5, 5);
  EXPECT_THAT(amounts(device.listen(4)), ElementsAre(1, 2, 3, 5));
}

TEST_F(Bridge, DropsACommandThatIsPastItsDeadline) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  Client client = connect();
  const auto publisher = client.publisher();
  Program& bridge = start_bridge("[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '500ms'\n");
  bridge.signal(SIGSTOP);
  charge(*publisher, 1, 3);
  std::this_thread::sleep_for(600ms);
  bridge.signal(SIGCONT);
  const auto& heard = device.listen([&](const auto& so_far) {
    charge(*publisher, 4, 4);
    return !so_far.empty();
  });
  EXPECT_EQ(amounts(heard).front(), 4);
  EXPECT_GE(counts_at_exit(bridge)["stale"], 3);
}

TEST_F(Bridge, EventsOutliveTheBridgeAndTheBroker) {
  launch(1);
  start_broker();
  constexpr std::string_view route = "[[out]]\ntopic = 'books'\ndurable = 'books'\n";
  Client client = connect();
  const auto publisher = client.publisher();
  Program& first = start_bridge(route);
  ::kill(broker_.id(), SIGSTOP);
  charge(*publisher, 1, 300);
  crash(first);
  broker_.terminate();

  start_broker();
  Device device(port_, "books");
  start_bridge(route);
  std::vector<std::int64_t> expected(300);
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(amounts(device.listen(300)), expected);
}

TEST_F(Bridge, FindsARestartedBroker) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(gate_in);
  broker_.terminate();
  start_broker();
  bridge.await_text("connected to the broker");
  EXPECT_THAT(bridge.err(), HasSubstr("has forgotten the bridge's session"));
  Device(port_, "none").publish("gates/north/charge", amount(1));
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 1);
}

TEST_F(Bridge, UsesTlsAndCredentials) {
  launch(1);
  for (const std::string name : {"site", "stranger"}) {
    run_tool("openssl", {"req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                         "-subj", "/CN=" + name, "-addext", "subjectAltName=DNS:localhost", "-keyout",
                         name + ".key", "-out", name + ".pem"});
  }
  run_tool("mosquitto_passwd", {"-c", "-b", "passwords", "quay", "open sesame"});
  write("right", "open sesame\r\n");
  write("wrong", "guess\n");
  start_broker(
      "cafile site.pem\ncertfile site.pem\nkeyfile site.key\nrequire_certificate true\npassword_file "
      "passwords");
  const auto settings = [](const char* authority, const char* password) {
    return fmt::format(
        "ca_file = '{}'\ncertificate_file = 'site.pem'\nkey_file = 'site.key'\nusername = 'quay'\n"
        "password_file = '{}'",
        authority, password);
  };
  expect_failure(try_bridge(gate_in, settings("stranger.pem", "right")), "TLS with the broker failed");
  expect_failure(try_bridge(gate_in, "tls = true"), "TLS with the broker failed");
  expect_failure(try_bridge(gate_in, settings("site.pem", "wrong")), "refused the connection");

  Program& bridge = start_bridge(std::string{gate_in} + "[[out]]\ntopic = 'books'\ndurable = 'books'\n",
                                 settings("site.pem", "right"));
  publish_with_tool({"--cafile", "site.pem", "--cert", "site.pem", "--key", "site.key", "-u", "quay", "-P",
                     "open sesame", "-t", "gates/north/charge", "-m", amount(1)});
  await("its balance", [&] { return in_broker_log("Received PUBLISH from quay-out") > 0; });
  EXPECT_THAT(bridge.err(), Not(HasSubstr("sesame")));
}

TEST_F(Bridge, RefusesRoutesThatCannotWork) {
  launch(1);
  expect_failure(try_bridge("[[in]]\ntopic = 'a'\nport = 'gaet'"), "gate");
  expect_failure(try_bridge("[[in]]\ntopic = 'a'\nport = 'meter'"), "the envelope format");
  expect_failure(try_bridge("[[in]]\ntopic = '$share/g/a'\nport = 'gate'"), "shared subscription");
  expect_failure(try_bridge("[[in]]\ntopic = 'a/{}'\nport = 'gate'"), "in no bank");
  expect_failure(try_bridge("[[in]]\ntopic = 'a'\nport = 'gate'\nformat = 'raw'"), "carries a Charge");
  expect_failure(try_bridge("[[out]]\ntopic = 'a'\nport = 'ledger'"), "bridge.toml:6: error: out");
}

TEST_F(Bridge, RefusesRoutesThatCouldGiveAWrongAnswer) {
  launch(1, R"(ingress = { gate = {}, scale = {}, meter.tags = "client" }
               federate.ledger.type = "Ledger"
               federate.metered.type = "Ledger"
               federate.billing = { type = "Ledger", complete = true }
               subscriber.books.from = "ledger.balance"
               connect = [{ from = "gate", to = "ledger" }, { from = "meter", to = "metered" },
                          { from = "scale", to = "billing" }])");
  const auto incoming = [&](const std::string& rest) -> Program& {
    return try_bridge("[[in]]\ntopic = 'gates/#'\n" + rest);
  };
  expect_failure(incoming("port = 'gate'"), "cannot tell a resent message from a new one");
  expect_failure(incoming("port = 'scale'\nat_least_once = true"), "scale feeds billing, which is complete");
  expect_failure(incoming("port = 'meter'\nformat = 'envelope'\nid = 'n'"), "takes no id");
  expect_failure(incoming("port = 'gate'\nid = 'n'\n[[out]]\ndurable = 'books'\ntopic = 'gates/total'"),
                 "would come back to gate");
  expect_failure(try_bridge("[[out]]\nport = 'meter'\ntopic = 'a'\ndeadline = '1s'"),
                 "Let a federate pass them on");
}

TEST_F(Bridge, AMessageForASeatsPortIsRejectedAndTheOtherRoutesGoOn) {
  launch(1, R"(ingress = { gate = {}, pose.count = 2 }
               federate = { ledger.type = "Ledger", tracker = { type = "Ledger", count = 2 } }
               pool.near.federates = ["pose", "tracker"]
               connect = [{ from = "gate", to = "ledger" }, { from = "pose", to = "tracker" }])");
  start_broker();
  const auto books = connect().subscribe<Balance>({.ports = {"ledger"}, .from_start = true});
  Program& bridge =
      start_bridge("[[in]]\ntopic = 'pose/{}'\nport = 'pose'\nid = 'amount'\n" + std::string{gate_in});
  Device device(port_, "none");
  device.publish("pose/0", amount(7));
  for (const int value : {1, 2}) {
    device.publish("gates/north/charge", amount(value));
    expect_balances(*books, value, value);
  }
  EXPECT_EQ(counts_at_exit(bridge)["rejected"], 1);
  EXPECT_THAT(read_text(folder_ / "quay-oversized/dropped.jsonl"), HasSubstr("is in a seat of near"));
}

TEST_F(Bridge, CommandsGoOnWhileTheBrokerRefusesEvents) {
  launch(1);
  write("acl", "topic readwrite brake\ntopic read books\n");
  start_broker("allow_anonymous true\nacl_file acl");
  Device brake(port_, "brake");
  Device books(port_, "books");
  Program& bridge = start_bridge(
      "[[out]]\ntopic = 'books'\ndurable = 'books'\n"
      "[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '1h'\n");
  const auto publisher = connect().publisher();
  charge(*publisher, 1, 1);
  bridge.await_text("it refused a message on books");
  charge(*publisher, 2, 3);
  EXPECT_THAT(amounts(brake.listen(3)), ElementsAre(1, 2, 3));
  write("acl", "topic readwrite #\n");
  ::kill(broker_.id(), SIGHUP);
  EXPECT_THAT(amounts(books.listen(3)), ElementsAre(1, 2, 3));
  counts_at_exit(bridge);
}

}  // namespace
}  // namespace tw::test
