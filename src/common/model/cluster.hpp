#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw {

/// What is known of a node's machine, which the nodes with the same `host` share. Zero: it is not known.
struct Machine {
  std::uint32_t cores = 0;
  std::uint64_t disk_bytes = 0;  // The room for logs.
  std::uint64_t disk_bytes_per_second = 0;
};

struct NodeSpec {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  /// For shards with deadlines. Bulk shards have one more. Zero asks the planner, so no plan has it.
  std::uint32_t threads = 1;
  std::uint16_t web_port = 0;   // For its page and its metrics. Zero: it serves neither.
  bool threads_chosen = false;  // By the planner.
  Machine machine;
  std::string rack;  // Empty if it has none. Its name is its site's own.
  std::string site;

  static constexpr std::size_t format_1_fields = 5;

  /// The thread for shards of Python federates comes last, and exists only where there are some.
  [[nodiscard]] std::uint32_t python_worker() const { return threads + 1; }
};

struct Cluster {
  std::vector<NodeSpec> nodes;
  std::uint32_t copies = 3;                          // Of each shard, as far as there are nodes.
  Duration hop = std::chrono::milliseconds{4};       // A commit and a crossing, at their p99.
  Duration reserve = std::chrono::milliseconds{5};   // For the tail, taken once on each path.
  Duration max_skew = std::chrono::milliseconds{5};  // Between any two hosts' clocks.
  /// A copy that is silent for this long is built anew on another node. No plan depends on it.
  Duration repair_after = std::chrono::seconds{15};

  static constexpr std::size_t format_1_fields = 5;

  /// Whether two nodes may each hold a copy of one shard: they are not one node, nor in one rack or site.
  [[nodiscard]] bool may_share_a_shard(std::size_t one, std::size_t other) const {
    const NodeSpec& a = nodes[one];
    const NodeSpec& b = nodes[other];
    return one != other && (a.site != b.site || (a.site.empty() && (a.rack.empty() || a.rack != b.rack)));
  }
};

}  // namespace tw
