#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "protocol/client_messages.hpp"

namespace tw::client {

struct StopOptions {
  /// By default, a moment from now. A later tag is used if a shard has passed this one.
  std::optional<Tag> at;
  /// Each shard halts as soon as it hears, and the tag is the earliest from `at` on that none has passed.
  bool at_once = false;
  /// With `at_once`, unless it is 0: the stop to see through. If that is over, nothing is done.
  std::uint64_t number = 0;
  /// It gives up when no shard has come any nearer to the stop for this long.
  Duration timeout = std::chrono::seconds{10};
  /// Or when this much has passed in all. Neither counts the first calls, or the wait for the tag itself.
  Duration limit = forever;
  /// After this long it no longer waits for silent clients or for federates in quarantine.
  Duration limit_for_laggards = forever;
  /// But it waits this long while one of these ports is short of the stop.
  Duration limit_for_needed{};
  std::set<FederateId> needed_ports;
  /// Whether the nodes exit even if the stop cannot take place, instead of its being called off.
  bool as_outage = false;
  bool exit_nodes = true;
  bool for_change = false;  // As in protocol::Exit.
  /// Whether to return only once their processes have ended, and so let go of their folders and ports.
  bool await_exit = false;
  /// If the addresses are a cluster file's: each by the name of its node.
  std::map<std::string, std::string> cluster_file;
  /// Hears a line about what is awaited, about once a second.
  std::function<void(const std::string&)> progress;
  /// Ends the wait early, as the timeout would.
  std::stop_token give_up;
  /// An operator's or a node's, as in ClientOptions.
  std::filesystem::path identity;
};

struct StopResult {
  protocol::Ending ending = protocol::Ending::called_off;
  Tag tag;
  /// The unreachable shards, and who waits for whom. None if it is complete, or was over already.
  std::vector<std::string> obstacles;
  std::vector<std::string> remaining;  // With `await_exit`: nodes that may still be running.
  /// Those of them that are gone from their address, and whose move only a cluster file could tell of.
  std::vector<std::string> untraceable;

  [[nodiscard]] bool complete() const { return ending == protocol::Ending::complete; }
  /// All that could run has run.
  [[nodiscard]] bool succeeded() const { return ending >= protocol::Ending::awaits_clients; }
  /// "stopped", "suspended", "outage" or "called_off".
  [[nodiscard]] std::string_view word() const;
};

/// Brings every shard to one tag, waits until all are drained, and tells the nodes to exit. It blocks.
/// Several may run at once. `addresses` are "host:port" of any of the nodes.
/// Throws Unavailable if none of them answers.
StopResult stop_federation(const std::vector<std::string>& addresses, const StopOptions& options = {});

}  // namespace tw::client
