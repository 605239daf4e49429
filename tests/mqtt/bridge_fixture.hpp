#pragma once

// `tagwarden mqtt` between real nodes and a real Mosquitto, all on loopback.

#include <boost/process/system.hpp>

#include "clients/fixture.hpp"
#include "mqtt/device.hpp"

namespace tw::test {

namespace process = boost::process;

inline constexpr std::string_view gate_in =
    "[[in]]\ntopic = 'gates/+/charge'\nport = 'gate'\nid = 'amount'\n";

inline constexpr std::string_view meter_in = "[[in]]\ntopic = 'meter'\nport = 'meter'\nformat = 'envelope'\n";

inline constexpr std::string_view two_pinned_ledgers =
    "ingress.gate = { count = 2, pin = { step = 1 } }\n"
    "federate.ledger = { type = 'Ledger', count = 2, pin = { step = 1 } }\n"
    "connect = [{ from = 'gate', to = 'ledger' }]\n";

inline std::string reading(Time tag, std::int64_t value) {
  return json{{"tag", fmt::format("{}ns", tag.count())}, {"value", {{"amount", value}}}}.dump();
}

/// The lines of mosquitto.conf that the manual advises, without the folder.
inline std::string advised_settings() {
  const std::string page = read_text(MQTT_PAGE);
  const std::size_t from = page.find("persistence true");
  return "allow_anonymous true\n" + page.substr(from, page.find('`', from) - from);
}

inline std::string amount(std::int64_t value) { return json{{"amount", value}}.dump(); }

class Bridge : public BooksTest {
 protected:
  void start_broker(const std::string& settings = "allow_anonymous true") {
    // Started by root, it would otherwise become a user who cannot read the folder.
    write("mosquitto.conf", fmt::format("user root\nlog_type all\nlog_dest stderr\nmax_queued_messages 0\n"
                                        "listener {} 127.0.0.1\n{}\n",
                                        port_, settings));
    fs::remove(folder_ / "broker.log");
    broker_ = process::child("/usr/bin/env", "mosquitto", "-c", "mosquitto.conf",
                             process::start_dir = folder_.string(),
                             process::std_err > (folder_ / "broker.log").string());
    await("the broker", [&] { return in_broker_log(" running") > 0; });
  }

  [[nodiscard]] std::size_t in_broker_log(const std::string& text) const {
    const std::string log = read_text(folder_ / "broker.log");
    std::size_t count = 0;
    for (std::size_t at = 0; (at = log.find(text, at)) != std::string::npos; ++at) ++count;
    return count;
  }

  Program& try_bridge(std::string_view routes, const std::string& broker = "") {
    write("bridge.toml", fmt::format("[broker]\nhost = 'localhost'\nport = {}\nclient_id = 'quay'\n{}\n{}",
                                     port_, broker, routes));
    return command({"mqtt", "bridge.toml"});
  }

  Program& start_bridge(std::string_view routes, const std::string& broker = "") {
    Program& bridge = try_bridge(routes, broker);
    bridge.await_text("the bridge is ready");
    return bridge;
  }

  /// At a key that is new to it, the bridge asks a node whether the type has gained that field. So a test
  /// shows it the key before it pauses the node, in a message that is not saved.
  void show_key(Program& bridge, const std::string& topic, const std::string& key) {
    Device{port_, "none"}.publish(topic, json{{"amount", "none"}, {key, 0}}.dump());
    bridge.await_text("amount");
  }

  static void expect_failure(Program& bridge, const std::string& cause) {
    EXPECT_EQ(bridge.exit_code(), 1);
    EXPECT_THAT(bridge.err(), HasSubstr(cause));
  }

  static void crash(Program& bridge) {
    bridge.signal(SIGKILL);
    bridge.exit_code();
  }

  static json counts_at_exit(Program& bridge) {
    bridge.signal(SIGTERM);
    EXPECT_EQ(bridge.exit_code(), 0) << bridge.err();
    return json::parse(bridge.out());
  }

  void run_tool(const std::string& name, Arguments arguments) const {
    arguments.insert(arguments.begin(), name);
    ASSERT_EQ(process::system("/usr/bin/env", process::args = arguments,
                              process::start_dir = folder_.string(), process::std_err > process::null),
              0);
  }

  void publish_with_tool(Arguments arguments) const {
    arguments.insert(arguments.end(), {"-V", "5", "-q", "1", "-p", std::to_string(port_)});
    run_tool("mosquitto_pub", arguments);
  }

  launch::ReservedPort reserved_{io_};
  int port_ = reserved_.number();
  process::child broker_;
};

}  // namespace tw::test
