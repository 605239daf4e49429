#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw {

struct NodeSpec {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::uint32_t threads = 1;   // For shards with deadlines. Bulk shards have one more.
  std::uint16_t web_port = 0;  // For its page and its metrics. Zero: it serves neither.

  /// The thread for shards of Python federates comes last, and exists only where there are some.
  [[nodiscard]] std::uint32_t python_worker() const { return threads + 1; }
};

struct Cluster {
  std::vector<NodeSpec> nodes;
  std::uint32_t copies = 3;                          // Of each shard, as far as there are nodes.
  Duration hop = std::chrono::milliseconds{4};       // A commit and a crossing, at their p99.
  Duration reserve = std::chrono::milliseconds{5};   // For the tail, taken once on each path.
  Duration max_skew = std::chrono::milliseconds{5};  // Between any two hosts' clocks.
};

}  // namespace tw
