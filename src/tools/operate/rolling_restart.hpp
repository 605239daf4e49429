#pragma once

#include "operate/drain.hpp"
#include "operate/rollout.hpp"

namespace tw::operate {

/// Restarts a node's process, and throws Error if it could not.
using Restarter = std::function<void(const protocol::NodeEntry&)>;

struct RestartOptions {
  std::vector<std::string> nodes;            // Empty: all.
  Restarter restarter;                       // Empty: each node is asked to replace its own process.
  bool installed = false;                    // With that of the program that is installed now.
  bool allow_outage = false;                 // Of pinned shards, and those with fewer than three copies.
  Duration limit = std::chrono::minutes{2};  // For each wait.
  Duration trial =
      std::chrono::seconds{1};  // How long the others must carry its shards before a node leaves.
  Progress progress;
  /// The modules that `apply` has confirmed, to which the nodes' devices move.
  std::vector<TypeCode> confirmed;
  /// What is wrong now that was not before the restart.
  std::function<Objections(const client::Survey&)> find_harm = [](const client::Survey&) {
    return Objections{};
  };
};

struct RestartResult {
  struct Restarted {
    std::string node;
    Duration took{};
  };

  std::vector<Restarted> restarted;
  std::string stopped_at;  // Empty if all went well.
  std::vector<std::string> obstacles;
  bool left_drained = false;
  bool command_failed = false;
  bool needs_outage = false;
  bool harmed = false;
};

/// A sink that new code starves is no trouble at first, so a `trial` may have to be longer, up to `limit`.
Duration long_enough_to_starve(const client::Survey& survey, Duration trial, Duration limit);

/// Takes the nodes in turn: drains one, restarts it, and gives it its shards back. It ends at the first
/// obstacle or sign of harm, and touches no node if one would need an outage that is not allowed. Throws
/// ClientError.
RestartResult rolling_restart(client::Operator& federation, const RestartOptions& options);

/// Runs a program without a shell. In each argument {name}, {host} and {port} become the node's.
Restarter by_command(std::vector<std::string> command);

/// Restarts that unit, in whose name the same are replaced, with systemctl. It uses ssh for other hosts.
Restarter by_systemd(const std::string& unit);

}  // namespace tw::operate
