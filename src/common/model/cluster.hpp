#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// In place of a number of threads, it leaves that to the planner. No plan has it.
inline constexpr std::uint32_t auto_threads = 0;

struct NodeSpec {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::uint32_t threads = 1;   // For shards with deadlines. Bulk shards have one more.
  std::uint16_t web_port = 0;  // For its page and its metrics. Zero: it serves neither.
  std::string rack{};          // Nodes that may fail together have the same. Empty for none.

  static constexpr std::size_t format_3_fields = 5;

  /// The thread for shards of Python federates comes last, and exists only where there are some.
  [[nodiscard]] std::uint32_t python_worker() const { return threads + 1; }
};

struct Cluster {
  std::vector<NodeSpec> nodes;
  std::uint32_t copies = 3;                          // Of each shard, as far as there are nodes.
  Duration hop = std::chrono::milliseconds{4};       // A commit and a crossing, at their p99.
  Duration reserve = std::chrono::milliseconds{5};   // For the tail, taken once on each path.
  Duration max_skew = std::chrono::milliseconds{5};  // Between any two hosts' clocks.

  [[nodiscard]] bool may_share_a_shard(NodeId one, NodeId other) const {
    return one != other && (nodes[one].rack.empty() || nodes[one].rack != nodes[other].rack);
  }

  /// Puts the numbers that were `planned` in place of each `auto_threads`.
  void take_threads_from(const Cluster& planned) {
    for (std::size_t node = 0; node < nodes.size() && node < planned.nodes.size(); ++node) {
      if (nodes[node].threads == auto_threads) nodes[node].threads = planned.nodes[node].threads;
    }
  }
};

}  // namespace tw
