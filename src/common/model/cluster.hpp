#pragma once

#include <algorithm>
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
  bool retired = false;        // No plan or file has one. See node_list.hpp.
  bool leads = true;           // Otherwise it only stores logs and votes.

  static constexpr std::size_t format_3_fields = 5;
  static constexpr std::size_t format_5_fields = 7;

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
    for (NodeSpec& node : nodes) {
      const NodeId same = planned.find(node.name);
      if (same != none && node.threads == auto_threads) node.threads = planned.nodes[same].threads;
    }
  }

  /// `none` if no node has that name.
  [[nodiscard]] NodeId find(std::string_view name) const {
    const auto found = std::ranges::find(nodes, name, &NodeSpec::name);
    return found == nodes.end() ? none : static_cast<NodeId>(found - nodes.begin());
  }

  /// As a cluster file would have it. That gives the nodes other numbers.
  [[nodiscard]] Cluster without_retired() const {
    Cluster rest = *this;
    std::erase_if(rest.nodes, [](const NodeSpec& node) { return node.retired; });
    return rest;
  }
};

}  // namespace tw
