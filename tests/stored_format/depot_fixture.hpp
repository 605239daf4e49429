#pragma once

// What the program that writes the committed folders shares with the test that opens them.

#include <boost/process/system.hpp>

#include "mqtt/bridge_fixture.hpp"
#include "stored_format/module/depot.hpp"

namespace tw::test {

inline constexpr std::uint32_t depot_nodes = 3;

/// What the folders hold. Crates are numbered from 1 on each port.
namespace stored {
inline constexpr std::int64_t crates = 700;       // Through `gate`, in the session "gate".
inline constexpr std::int64_t acknowledged = 40;  // Of their tallies, by the subscriber `tallies`.
inline constexpr std::int64_t strays = 3;         // Each was tardy. The first came before the change.
inline constexpr std::int64_t bookings = 5;       // Their tags were still ahead, so they wait in a queue.
inline constexpr std::int64_t made = 50;          // Of the conveyor's crates, at least so many were counted.

inline constexpr std::int64_t billed = 30;          // By the Python cashier. Each has left an action pending.
inline constexpr std::int64_t billed_at_stop = 20;  // The rest came after a stop, and so after a snapshot.

inline constexpr std::int64_t bridged = 20;         // On each route, saved and acknowledged to the broker.
inline constexpr std::int64_t saved_at_kill = 21;   // A bridge that was killed had saved so many.
inline constexpr std::int64_t sent_to_broker = 30;  // The broker holds all after `bridged`.

inline constexpr std::string_view routes = R"([[in]]
topic = "gate"
port = "gate"
id = "number"

[[in]]
topic = "booking"
port = "booking"
format = "envelope"
)";
}  // namespace stored

class DepotFixture : public Bridge {
 protected:
  Program& start_node(NodeId node, Arguments more = {}) {
    more.insert(more.begin(), {"node", "depot.toml", "--data=data", fmt::format("--name=node{}", node),
                               "--no-realtime", "--measure"});
    more.insert(more.end(), always_.begin(), always_.end());
    return command(more);
  }

  void launch_nodes(const Arguments& more) {
    nodes_.clear();
    for (NodeId node = 0; node < depot_nodes; ++node) nodes_.push_back(&start_node(node, more));
  }

  void start_nodes(const Arguments& more = {}) {
    launch_nodes(more);
    await_health();
  }

  void stop_nodes() {
    require(command({"stop", "--timeout=90s"}));
    for (Program* node : nodes_) require(*node);
  }

  /// Its output.
  static std::string require(Program& program) {
    if (program.exit_code() != 0) throw std::runtime_error(program.out() + program.err());
    return program.out();
  }

  /// Every kind of record that the folders hold, as JSON lines.
  std::string history_of(const std::string& data) {
    return require(start({"history", data})) +
           require(start({"history", data, "--kind=step,message,effect"}));
  }

  /// Sends crates 1 to `last`, of which the session passes over those that it has saved.
  static void send_crates(Client& client, std::int64_t last) {
    const auto publisher = client.publisher({.session = "gate", .replays = true});
    const auto gate = publisher->port<Crate>("gate");
    for (std::int64_t number = 1; number <= last; ++number) publisher->publish(gate, crate(number));
    publisher->flush();
  }

  /// Gives the broker each of these crates for a stamped port, and for a tagged one.
  void publish_crates(std::int64_t first, std::int64_t last) const {
    Device device{port_, "none"};
    for (std::int64_t number = first; number <= last; ++number) {
      const json value{{"number", number}, {"label", crate(number).label}};
      device.publish("gate", value.dump());
      device.publish("booking", json{{"tag", fmt::format("{}h", number)}, {"value", value}}.dump());
    }
  }

  /// Its tag was closed by the inspector's first round.
  static void send_stray(Client& client, std::int64_t number) {
    const auto publisher = client.publisher();
    publisher->publish(publisher->port<Crate>("stray"), crate(number), Tag{Duration{number}});
    publisher->flush();
  }

  /// The next tallies must be those of crates `first` to `last`, in a count that began with crate 1.
  static void expect_tallies(Subscription& subscription, std::int64_t first, std::int64_t last) {
    for (std::int64_t number = first; number <= last; ++number) {
      const std::optional<Received> message = subscription.next(long_enough);
      ASSERT_TRUE(message) << "no tally came for crate " << number;
      ASSERT_EQ(message->payload, to_bytes(Tally{crate(number), number * (number + 1) / 2}))
          << "crate " << message->as<Tally>().crate.number << " came in place of " << number;
    }
  }

  /// Runs CMake's tar in `directory`.
  static void tar(const fs::path& directory, Arguments arguments) {
    arguments.insert(arguments.begin(), {"-E", "tar"});
    const int status = boost::process::system(CMAKE, boost::process::args = arguments,
                                              boost::process::start_dir = directory.string());
    if (status != 0) throw std::runtime_error("tar failed");
  }

  Arguments always_;  // For each start of a node.
};

}  // namespace tw::test
