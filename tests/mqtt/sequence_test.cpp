// A route with a `sequence` tells of each jump in its device's numbers, whatever has lost the messages.

#include <random>

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view numbered_in =
    "[[in]]\ntopic = 'gates/+'\nport = 'gate'\nid = 'amount'\nsequence = 'header.serial'\n";

class BridgeSequences : public Bridge {
 protected:
  /// The amounts go on from 1, whatever the numbers.
  void send(std::initializer_list<int> numbers, const std::string& topic = "gates/north") {
    Device device(port_, "none");
    for (const int number : numbers)
      device.publish(topic, last_ = json{{"amount", ++sent_}, {"header", {{"serial", number}}}}.dump());
  }

  void await_booked() {
    if (!books_) books_ = connect().subscribe<Balance>({.durable = "books"});
    expect_balances(*books_, booked_ + 1, sent_);
    booked_ = sent_;
  }

  std::int64_t sent_ = 0;
  std::int64_t booked_ = 0;
  std::string last_;
  std::unique_ptr<Subscription> books_;
};

TEST_F(BridgeSequences, ABrokerThatGoesBackToAnOlderStateLeavesAGapAndACleanRestartNone) {
  launch(3);
  const std::string settings = "allow_anonymous true\npersistence true\npersistence_location ./";
  constexpr std::string_view route = "[[in]]\ntopic = 'gate'\nport = 'gate'\nid = '.'\nsequence = 'amount'\n";
  const auto balances = connect().subscribe<Balance>({.ports = {"ledger"}});
  const auto stop_broker = [&](int signal) {
    ::kill(broker_.id(), signal);
    broker_.wait();
  };
  const auto send_amounts = [&](int first, int last) {
    Device meter(port_, "none");
    for (int value = first; value <= last; ++value) meter.publish("gate", amount(value));
  };
  start_broker(settings);
  counts_at_exit(start_bridge(route));
  send_amounts(1, 9);
  stop_broker(SIGTERM);
  start_broker(settings);
  Program& sound = start_bridge(route);
  expect_balances(*balances, 1, 9);
  EXPECT_EQ(counts_at_exit(sound)["gaps"], 0) << sound.err();

  stop_broker(SIGTERM);
  start_broker(settings);
  send_amounts(10, 19);
  stop_broker(SIGKILL);
  start_broker(settings);
  Program& bridge = start_bridge(route);
  send_amounts(20, 20);
  EXPECT_EQ(balances->next(long_enough).value().as<Balance>().amount, 20);
  EXPECT_EQ(counts_at_exit(bridge)["gaps"], 1);
  EXPECT_THAT(bridge.err(), HasSubstr("there is a gap: on gate, number 20 came after 9"));
}

// This is not survived. See journal/bug-older-broker-state.md.
TEST_F(BridgeSequences, WithoutOneABrokerThatHasLostReadingsLooksLikeOneThatHadNone) {
  launch(1);
  const std::string settings = "allow_anonymous true\npersistence true\npersistence_location ./";
  constexpr std::string_view route = "[[in]]\ntopic = 'gates/+'\nport = 'gate'\nid = '.'\n";
  start_broker(settings);
  const auto told_after_losing = [&](int readings) {
    Program& before = start_bridge(route);
    send({0});
    await_booked();
    fs::remove(folder_ / "mosquitto.db");
    ::kill(broker_.id(), SIGUSR1);  // Its half-hourly save.
    await("the save", [&] { return exists(folder_ / "mosquitto.db"); });
    counts_at_exit(before);
    for (int each = 0; each < readings; ++each)
      Device(port_, "none").publish("gates/north", amount(100 + each));
    broker_.terminate();
    start_broker(settings);
    Program& after = start_bridge(route);
    send({0});
    await_booked();
    const json counts = counts_at_exit(after);
    return std::pair{counts["saved"], counts["gaps"]};
  };
  const auto twin = told_after_losing(0);
  EXPECT_EQ(twin.first, 1);
  EXPECT_EQ(told_after_losing(9), twin);
}

TEST_F(BridgeSequences, EachTopicHasItsOwnAndAResendIsNoJumpButARebootMayHideOne) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(numbered_in);
  send({7});
  const std::string seventh = last_;
  send({100, 101}, "gates/south");
  send({8, 9});
  Device(port_, "none").publish("gates/north", seventh);
  Device(port_, "none").publish("gates/north", R"({"amount": 99, "header": {"serial": "10"}})");
  send({10});
  send({0, 1}, "gates/south");
  await_booked();
  const json counts = counts_at_exit(bridge);
  EXPECT_EQ(counts["gaps"], 1);
  EXPECT_EQ(counts["rejected"], 1);
  EXPECT_THAT(bridge.err(), HasSubstr("there may be a gap: on gates/south, number 0 came after 101"));
  EXPECT_THAT(bridge.err(), HasSubstr("no whole number from 0 up in 'header.serial'"));
}

TEST_F(BridgeSequences, APortThatItsDeviceTagsHasOneToo) {
  launch(1);
  start_broker();
  Program& bridge = start_bridge(std::string{meter_in} + "sequence = 'value.amount'\n");
  Device meter(port_, "none");
  for (const int number : {1, 2, 1, 3}) meter.publish("meter", reading(number * 1ms, number));
  meter.publish("meter", R"({"progress": "4ms"})");
  meter.publish("meter", reading(5ms, 5));
  bridge.await_text("there is a gap: on meter, number 5 came after 3");
  const json counts = counts_at_exit(bridge);
  EXPECT_EQ(counts["gaps"], 1);
  EXPECT_EQ(counts["rejected"], 0);
}

TEST_F(BridgeSequences, AJumpIsToldThoughTheBridgeThatSavedItWasKilled) {
  launch(1);
  start_broker();
  Program& killed = start_bridge(numbered_in);
  send({1});
  await_booked();
  counts_at_exit(killed);
  Program& frozen = start_bridge(numbered_in);
  show_key(frozen, "gates/north", "header");
  nodes_[0]->signal(SIGSTOP);
  send({5});
  frozen.await_text("no answer");
  frozen.signal(SIGSTOP);
  nodes_[0]->signal(SIGCONT);
  await_booked();
  crash(frozen);
  start_bridge(numbered_in).await_text("number 5 came after 1");
}

TEST_F(BridgeSequences, EveryJumpIsToldAndNoOtherThroughCrashesAndChanges) {
  launch(3);
  start_broker();
  const auto seed = std::random_device{}();
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937 random{seed};
  std::vector bridges{&start_bridge(numbered_in)};
  int number = 0;
  std::set<std::string> jumps;
  const auto told = [&] {
    std::set<std::string> lines;
    for (Program* bridge : bridges) {
      std::istringstream log{bridge->err()};
      for (std::string line; std::getline(log, line);) {
        if (line.find(" gap") != std::string::npos) lines.insert(line.substr(line.rfind(", ") + 2));
      }
    }
    return lines;
  };
  for (int round = 0; round < 8; ++round) {
    const auto jumps_at = random() % 40;
    for (unsigned each = 0; each < 20; ++each) {
      if (each == jumps_at && number > 0) {
        jumps.insert(fmt::format("number {} came after {}", number + 4, number));
        number += 3;
      }
      send({++number});
    }
    if (round == 4) {
      await_booked();
      write("books.toml", read_text(folder_ / "books.toml") +
                              "[federate.clerk]\ntype = \"Clerk\"\noptional = [\"charge\"]\n");
      Program& apply = command({"apply", "books.toml", "--stop", "--timeout=90s"});
      ASSERT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
    } else if (random() % 2 == 0) {
      crash(*bridges.back());
      bridges.push_back(&start_bridge(numbered_in));
    } else {
      const NodeId node = random() % 3;
      kill_node(node);
      run_node(node);
      await("every copy", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    }
    await_booked();
    await("word of every jump", [&] { return told().size() >= jumps.size(); });
  }
  counts_at_exit(*bridges.back());
  EXPECT_EQ(told(), jumps);
}

TEST_F(BridgeSequences, ARouteThatCannotFollowOneIsRefused) {
  launch(1);
  const std::string route = "[[in]]\ntopic = 'gate'\nport = 'gate'\nsequence = 'serial'\n";
  expect_failure(try_bridge(route + "at_least_once = true"), "a resend would pass for a jump");
  expect_failure(try_bridge(route + "id = '.'\nformat = 'encoded'"), "only JSON has fields");
}

}  // namespace
}  // namespace tw::test
