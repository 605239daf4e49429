#pragma once

#include <compare>
#include <cstdint>
#include <limits>

namespace tw {

using NodeId = std::uint32_t;   // Position in the cluster file of the plan. Added nodes follow.
using ShardId = std::uint32_t;  // Position in the plan.
using Index = std::uint64_t;    // Position in a shard's log, from 1. Zero is "before the first entry".
using Term = std::uint64_t;

/// Stands for "no such position" in any 32-bit id.
inline constexpr std::uint32_t none = std::numeric_limits<std::uint32_t>::max();

/// One thread of one node: where a copy of a shard runs, and what frames are addressed to.
struct WorkerAddress {
  NodeId node = 0;
  std::uint32_t worker = 0;
  friend auto operator<=>(WorkerAddress, WorkerAddress) = default;
};

}  // namespace tw
