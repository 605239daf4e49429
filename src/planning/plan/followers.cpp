#include "plan/followers.hpp"

#include <algorithm>

namespace tw::plan {
namespace {

/// Gives each node one more follower, and looks for it in strides of `stride` round the ring.
void choose(const Cluster& cluster, std::size_t stride, NodeId Followers::*which,
            std::vector<Followers>& all) {
  const std::size_t nodes = all.size();
  std::vector<std::uint32_t> follows(nodes);
  for (NodeId leader = 0; leader < nodes; ++leader) {
    NodeId best = none;
    for (std::size_t step = 1; step < nodes && (best == none || follows[best] > 0); ++step) {
      const auto node = static_cast<NodeId>((leader + step * stride) % nodes);
      if ((best == none || follows[node] < follows[best]) && cluster.may_share_a_shard(leader, node) &&
          cluster.may_share_a_shard(all[leader].after, node))
        best = node;
    }
    all[leader].*which = best == none ? all[leader].after : best;
    if (best != none) ++follows[best];
  }
}

}  // namespace

std::vector<Followers> choose_followers(const Cluster& cluster) {
  std::vector<Followers> all;
  all.reserve(cluster.nodes.size());
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) all.push_back({node, node});
  choose(cluster, 1, &Followers::after, all);
  choose(cluster, all.size() - 1, &Followers::before, all);
  return all;
}

std::size_t room_for_copies(const Cluster& cluster) {
  std::vector<NodeId> apart;
  for (NodeId node = 0; node < cluster.nodes.size() && apart.size() < 3; ++node) {
    if (std::ranges::all_of(apart, [&](NodeId other) { return cluster.may_share_a_shard(node, other); }))
      apart.push_back(node);
  }
  return apart.size();
}

}  // namespace tw::plan
