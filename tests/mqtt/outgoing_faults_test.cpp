// Whatever stops or replaces a bridge, no command is sent late or twice, and no event is lost.

#include <numeric>

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

std::string commands(std::string_view port, std::string_view topic) {
  return fmt::format("[[out]]\nport = '{}'\ntopic = '{}'\ndeadline = '1h'\n", port, topic);
}

class OutgoingFaults : public Bridge {
 protected:
  /// Both files send `ledger[0]` to `brake/0`. Each bridge serves it while the other is frozen.
  void expect_no_command_twice(const std::string& old_routes, const std::string& new_routes) {
    launch(1,
           "ingress.gate.count = 2\nfederate.ledger = { type = 'Ledger', count = 2 }\n"
           "connect = [{ from = 'gate', to = 'ledger' }]\n");
    start_broker();
    Device device(port_, "brake/0");
    const auto publisher = connect().publisher();
    const auto gate = publisher->port<Charge>("gate[0]");
    std::int64_t charged = 0;
    const auto amount_of = [](const Device::Heard& heard) {
      return json::parse(heard.payload).at("amount").get<std::int64_t>();
    };
    const auto charge_until_heard = [&] {
      return device.listen([&, before = charged](const auto& so_far) {
        publisher->wait_saved(publisher->publish(gate, {++charged}));
        return !so_far.empty() && amount_of(so_far.back()) > before;
      });
    };
    Program& old = start_bridge(old_routes);
    old.signal(SIGSTOP);
    Program& next = start_bridge(new_routes);
    next.signal(SIGSTOP);
    old.signal(SIGCONT);
    charge_until_heard();
    crash(old);
    next.signal(SIGCONT);
    std::set<std::int64_t> amounts;
    for (const Device::Heard& heard : charge_until_heard())
      EXPECT_TRUE(amounts.insert(amount_of(heard)).second) << heard.payload << " came twice";
  }
};

TEST_F(OutgoingFaults, APausedBrokerIsGivenNoCommand) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  Client client = connect();
  const auto publisher = client.publisher();
  start_bridge("[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '2s'\n");
  ::kill(broker_.id(), SIGSTOP);
  charge(*publisher, 1, 3);
  std::this_thread::sleep_for(2100ms);
  ::kill(broker_.id(), SIGCONT);
  const auto& heard = device.listen([&](const auto& so_far) {
    charge(*publisher, 4, 4);
    return !so_far.empty();
  });
  EXPECT_EQ(json::parse(heard.front().payload).at("amount"), 4);
}

TEST_F(OutgoingFaults, ABridgeThatWasReplacedRepeatsNoCommandWhenItComesBack) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  Client client = connect();
  const auto publisher = client.publisher();
  constexpr std::string_view route = "[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '1h'\n";
  Program& old = start_bridge(route);
  old.signal(SIGSTOP);
  Program& next = start_bridge(route);
  // More than the burst that the old one gives up with its connection.
  charge(*publisher, 1, 300);
  device.listen(300);
  crash(next);
  old.signal(SIGCONT);
  old.await_text("connected to the broker");
  charge(*publisher, 301, 301);
  EXPECT_EQ(json::parse(device.listen(301)[300].payload).at("amount"), 301);
}

TEST_F(OutgoingFaults, ABridgeIsReplacedThoughItsRouteHasMovedInTheFile) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  const std::string route = "[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '1h'\n";
  Program& old = start_bridge(route);
  old.signal(SIGSTOP);
  Program& next = start_bridge("[[out]]\ntopic = 'horn'\nport = 'metered'\ndeadline = '1h'\n" + route);
  next.signal(SIGSTOP);
  old.signal(SIGCONT);
  old.await_text("connected to the broker");
  charge(*connect().publisher(), 1, 3);
  device.listen(3);
  crash(old);
  next.signal(SIGCONT);
  const auto& heard = device.listen([&](const auto& so_far) {
    charge(*connect().publisher(), 4, 4);
    return so_far.size() > 3;
  });
  EXPECT_EQ(json::parse(heard[3].payload).at("amount"), 4);
}

TEST_F(OutgoingFaults, ABridgeIsReplacedThoughAnotherRouteToItsTopicNowComesFirst) {
  expect_no_command_twice(commands("ledger[0]", "brake/0"),
                          commands("ledger[1]", "brake/0") + commands("ledger[0]", "brake/0"));
}

TEST_F(OutgoingFaults, ABridgeIsReplacedThoughAllItsTopicsAreEdited) {
  expect_no_command_twice(commands("ledger[0]", "brake/0") + commands("gate[0]", "horn/0"),
                          commands("ledger", "brake/{}") + commands("gate", "horn/{}"));
}

TEST_F(OutgoingFaults, ABridgeIsReplacedByOneThatJoinsItsRoutes) {
  expect_no_command_twice(commands("ledger[0]", "brake/0") + commands("ledger[1]", "brake/1"),
                          commands("ledger", "brake/{}"));
}

TEST_F(OutgoingFaults, AWrongFileMakesNoConnectionThoughAShardIsDown) {
  launch(3, two_pinned_ledgers);
  start_broker();
  kill_node(1);
  const std::string routes = commands("ledger[0]", "brake/0") + commands("ledger[1]", "brake/1");
  for (const auto& [route, cause] : {std::pair{"topic = 'a'\nport = 'gaet'", "gaet"},
                                     {"topic = 'a'\nport = 'gate'", "needs a {}"},
                                     {"topic = 'a'\nport = 'ledger[0]'", "not an ingress port"}}) {
    Program& bridge = try_bridge(routes + "[[in]]\n" + route);
    expect_failure(bridge, cause);
  }
  const Device after_the_last(port_, "none");
  EXPECT_EQ(in_broker_log("as quay"), 0);
}

TEST_F(OutgoingFaults, RoutesWithOneTopicDoNotTakeEachOthersConnection) {
  launch(1);
  start_broker();
  Device device(port_, "brake");
  Program& bridge = start_bridge(
      "[[out]]\ntopic = 'brake'\nport = 'ledger'\ndeadline = '1h'\n"
      "[[out]]\ntopic = 'brake'\nport = 'gate'\ndeadline = '1h'\n");
  charge(*connect().publisher(), 1, 1);
  device.listen(2);
  EXPECT_THAT(bridge.err(), testing::Not(HasSubstr("no connection")));
}

TEST_F(OutgoingFaults, ATopicThatTheBrokerDeniesKeepsNoOtherMembersCommandsBack) {
  launch(1,
         "ingress.gate = {}\nfederate.ledger = { type = 'Ledger', count = 3 }\n"
         "connect = [{ from = 'gate', to = 'ledger' }]\n");
  write("acl", "topic readwrite tagwarden/#\ntopic read #\ntopic write brake/0\ntopic write brake/2\n");
  start_broker("allow_anonymous true\nacl_file acl");
  Device devices(port_, "brake/+");
  Program& bridge = start_bridge(commands("ledger", "brake/{}"));
  const auto publisher = connect().publisher();
  std::int64_t charged = 0;
  const auto charge_until_heard_on = [&](const std::string& topic) {
    return devices.listen([&](const auto& so_far) {
      ++charged;
      charge(*publisher, charged, charged);
      return std::ranges::count(so_far, topic, &Device::Heard::topic) >= 20;
    });
  };
  charge_until_heard_on("brake/0");
  charge_until_heard_on("brake/2");
  // Some versions of Mosquitto drop such a command without a sign.
  if (in_broker_log("CONNACK to quay-out") > 1) bridge.await_text("hangs up at commands on brake/1");
  write("acl", "topic readwrite #\n");
  ::kill(broker_.id(), SIGHUP);
  std::map<std::string, std::int64_t> latest;
  for (const Device::Heard& heard : charge_until_heard_on("brake/1")) {
    const std::int64_t value = json::parse(heard.payload).at("amount");
    EXPECT_LT(std::exchange(latest[heard.topic], value), value);
  }
  EXPECT_THAT(bridge.err(), testing::Not(testing::ContainsRegex("brake/[02]")));
}

class DeniedEvents : public Bridge {
 protected:
  static constexpr std::string_view route = "[[out]]\ndurable = 'books'\ntopic = 'books/{}'\n";

  static std::string bank(int members) {
    return fmt::format(
        "ingress.gate = {{}}\nfederate.ledger = {{ type = 'Ledger', count = {} }}\n"
        "subscriber.books.from = 'ledger'\nconnect = [{{ from = 'gate', to = 'ledger' }}]\n",
        members);
  }

  /// The broker denies the second and third members.
  void start_all(int nodes = 1, const std::string& federation = bank(4)) {
    launch(nodes, federation);
    write("acl", "topic read #\ntopic write books/0\ntopic write books/3\n");
    start_broker("allow_anonymous true\nacl_file acl");
    devices_ = std::make_unique<Device>(port_, "books/+");
  }

  /// Until then a hang-up may cost confirmations.
  static json counts_after_denials(Program& bridge) {
    for (const int member : {1, 2})
      bridge.await_text(fmt::format("it refused a message on books/{}", member));
    return counts_at_exit(bridge);
  }

  void allow(const std::string& filter) {
    write("acl", read_text(folder_ / "acl") + "topic write " + filter + '\n');
    ::kill(broker_.id(), SIGHUP);
  }

  /// Charges up to `last`. Those members get each event, in order. A broker that hangs up may lose its
  /// confirmations, so only the count of those that are `sent` shows a needless repeat.
  void expect_heard(std::int64_t last, const std::vector<int>& members) {
    charge(*connect().publisher(), std::exchange(charged_, last) + 1, last);
    std::vector<std::int64_t> all(last);
    std::iota(all.begin(), all.end(), 1);
    for (const int member : members) {
      std::vector<std::int64_t> amounts;
      devices_->listen([&](const auto& so_far) {
        amounts.clear();
        for (const Device::Heard& heard : so_far) {
          if (heard.topic != fmt::format("books/{}", member)) continue;
          const std::int64_t value = json::parse(heard.payload).at("amount");
          if (std::ranges::count(amounts, value) == 0) amounts.push_back(value);
        }
        return !amounts.empty() && amounts.back() == last;
      });
      EXPECT_EQ(amounts, all) << member;
    }
  }

  std::unique_ptr<Device> devices_;
  std::int64_t charged_ = 0;
};

TEST_F(DeniedEvents, HoldUpNoOtherMemberAndComeOnceTheyAreAllowed) {
  start_all();
  Program& bridge = start_bridge(route);
  expect_heard(100, {0, 3});
  allow("books/2");
  expect_heard(110, {0, 2, 3});
  allow("books/1");
  expect_heard(120, {0, 1, 2, 3});
  expect_heard(121, {0, 1, 2, 3});
  EXPECT_EQ(counts_at_exit(bridge)["sent"], 4 * 121);
  fs::remove_all(folder_ / "quay-oversized");  // All is acknowledged.
  Program& next = start_bridge(route);
  expect_heard(122, {0, 1, 2, 3});
  EXPECT_EQ(counts_at_exit(next)["sent"], 4);
}

TEST_F(DeniedEvents, OutlastTheBridgeWhichRepeatsNoOthers) {
  start_all();
  Program& first = start_bridge(route);
  expect_heard(100, {0, 3});
  EXPECT_EQ(counts_after_denials(first)["sent"], 2 * 100);
  Program& second = start_bridge(route);
  expect_heard(110, {0, 3});
  EXPECT_EQ(counts_after_denials(second)["sent"], 2 * 10);
  allow("#");
  Program& third = start_bridge(route);
  expect_heard(120, {0, 1, 2, 3});
  EXPECT_EQ(counts_at_exit(third)["sent"], 2 * 10 + 2 * 120);
}

TEST_F(DeniedEvents, HoldUpTheRouteIfWhatGoesAheadCannotBeSaved) {
  start_all();
  write("quay-oversized", "");
  Program& bridge = start_bridge(route);
  expect_heard(1, {});
  bridge.await_text("it refused a message on books/");
  expect_heard(100, {});
  bridge.await_text("all of books waits");
  allow("#");
  expect_heard(101, {0, 1, 2, 3});
}

TEST_F(DeniedEvents, ComeThoughAnotherShardIsDown) {
  start_all(3, fmt::format("subscriber.books.from = 'ledger'\n{}", two_pinned_ledgers));
  Program& first = start_bridge(route);
  const auto publisher = connect().publisher();
  const auto gate = publisher->port<Charge>("gate[1]");
  const auto await_amount = [&](std::int64_t value) {
    devices_->listen([&](const auto& so_far) {
      return !so_far.empty() && json::parse(so_far.back().payload).at("amount") == value;
    });
  };
  for (const std::int64_t value : {1, 2}) publisher->publish(gate, {value});
  publisher->flush();
  first.await_text("it refused a message on books/1");
  kill_node(0);
  allow("#");
  await_amount(2);
  crash(first);
  try_bridge(route);
  publisher->publish(gate, {3});
  publisher->flush();
  await_amount(3);
}

TEST_F(DeniedEvents, AreForgottenOnceAChangeHasDroppedThem) {
  start_all(1, bank(2));
  Program& bridge = start_bridge(route);
  expect_heard(10, {0});
  bridge.await_text("it refused a message on books/1");
  write("next.toml", fmt::format("module = \"{}\"\n{}", module_, bank(1)));
  Program& apply = command({"apply", "next.toml", "--stop", "--timeout=90s", "--drop-state", "ledger[1]",
                            "--drop-messages", "books"});
  ASSERT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
  expect_heard(11, {0});
  expect_heard(12, {0});
  counts_at_exit(bridge);
  fs::remove_all(folder_ / "quay-oversized");  // All is acknowledged.
  Program& next = start_bridge(route);
  expect_heard(13, {0});
  EXPECT_EQ(counts_at_exit(next)["sent"], 1);
}

TEST_F(OutgoingFaults, BookedCommandsThatAFederatePassesOnOutlastTheBridge) {
  launch(1);
  start_broker();
  Device device(port_, "orders");
  Client client = connect();
  const auto publisher = client.publisher();
  const auto meter = publisher->port<Charge>("meter");
  Program* bridge = &start_bridge(commands("metered", "orders"));
  // It books further ahead until a restart has come in time.
  std::int64_t booked = 0;
  Time due = Time::min();
  for (Duration lead = 2s; client.now() >= due; lead *= 2) {
    due = client.now() + lead;
    publisher->wait_saved(publisher->publish(meter, {++booked}, Tag{due}));
    crash(*bridge);
    bridge = &start_bridge(commands("metered", "orders"));
  }
  device.listen([&](const auto& heard) {
    return !heard.empty() && json::parse(heard.back().payload).at("amount") == booked;
  });
  EXPECT_GE(client.now(), due);
}

TEST_F(OutgoingFaults, AnEventIsAcknowledgedOnlyOnceEachRouteOfItsSubscriberHasSentIt) {
  launch(1);
  start_broker("allow_anonymous true\nmessage_size_limit 20");
  Client client = connect();
  const auto publisher = client.publisher();
  constexpr std::string_view routes =
      "[[out]]\ntopic = 'billing'\ndurable = 'books'\nformat = 'encoded'\n"
      "[[out]]\ntopic = 'archive'\ndurable = 'books'\nformat = 'envelope'\n";
  // An envelope is too large and cannot be set aside, so the second route waits.
  write("quay-oversized", "");
  {
    Device billing(port_, "billing");
    Program& bridge = start_bridge(routes);
    charge(*publisher, 1, 1);
    billing.listen(1);
    bridge.await_text("its route waits");
    counts_at_exit(bridge);
  }
  broker_.terminate();
  start_broker();
  Device archive(port_, "archive");
  start_bridge(routes);
  charge(*publisher, 2, 2);
  EXPECT_EQ(json::parse(archive.listen(1).front().payload).at("value").at("amount"), 1);
}

}  // namespace
}  // namespace tw::test
