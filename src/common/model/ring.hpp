#pragma once

// The nodes stand in a ring, in the order of the cluster file. A shard's copies stay near its planned node
// there when they move, so that is where to look for them.

#include <algorithm>
#include <cstddef>

#include "base/ids.hpp"

namespace tw {

/// So many nodes are asked at a time to take a copy.
inline constexpr std::size_t nearby_nodes = 6;

/// `centre` itself, then the nodes after and before it in turn. After all the nodes it starts again.
inline NodeId nth_nearest(NodeId centre, std::size_t step, std::size_t nodes) {
  step %= nodes;
  return static_cast<NodeId>((step % 2 == 1 ? centre + (step + 1) / 2 : centre + nodes - step / 2) % nodes);
}

inline std::size_t ring_distance(NodeId one, NodeId other, std::size_t nodes) {
  const std::size_t apart = one > other ? one - other : other - one;
  return std::min(apart, nodes - apart);
}

}  // namespace tw
