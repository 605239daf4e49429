#include "plan/ring.hpp"

#include <map>
#include <numeric>
#include <set>

namespace tw::plan {
namespace {

/// Copies stay this near on the ring, so that a node has as few peers in any size of cluster.
constexpr std::size_t most_neighbours = 6;

/// The racks take turns, so that most neighbours are in different ones.
std::vector<NodeId> ring_of(const Cluster& cluster) {
  std::map<std::string, std::uint32_t> seen;
  std::vector<std::uint32_t> turns;
  std::vector<NodeId> ring;
  for (const NodeSpec& node : cluster.nodes) {
    ring.push_back(static_cast<NodeId>(ring.size()));
    turns.push_back(node.rack.empty() ? 0 : seen[node.rack]++);
  }
  std::ranges::stable_sort(ring, {}, [&](NodeId node) { return turns[node]; });
  return ring;
}

}  // namespace

std::vector<NodeId> spread_leaders(const Cluster& cluster, std::span<const NodeId> pinned,
                                   std::size_t count) {
  std::vector<NodeId> ring = ring_of(cluster);
  std::erase_if(ring, [&](NodeId node) { return !cluster.nodes[node].leads; });
  count = std::min(count, ring.size());
  std::set<NodeId> leaders{pinned.begin(), pinned.end()};
  std::map<std::string_view, std::size_t> in_rack;
  const auto leaders_beside = [&](NodeId node) -> std::size_t& {
    const NodeSpec& spec = cluster.nodes[node];
    return in_rack[spec.rack.empty() ? spec.name : spec.rack];
  };
  for (const NodeId node : leaders) ++leaders_beside(node);
  const auto leads_at = [&](std::size_t place) { return leaders.contains(ring[place % ring.size()]); };
  const auto crowding = [&](std::size_t place) {
    return std::pair{leads_at(place + ring.size() - 1) || leads_at(place + 1), leaders_beside(ring[place])};
  };
  for (std::size_t part = 0; part < count && leaders.size() < count; ++part) {
    std::vector<std::size_t> stretch((part + 1) * ring.size() / count - part * ring.size() / count);
    std::iota(stretch.begin(), stretch.end(), part * ring.size() / count);
    if (std::ranges::any_of(stretch, leads_at)) continue;
    // Going backwards through the racks never brings two leaders side by side.
    if (!cluster.nodes[ring[stretch.front()]].rack.empty()) std::ranges::reverse(stretch);
    const NodeId node = ring[std::ranges::min(stretch, {}, crowding)];
    leaders.insert(node);
    ++leaders_beside(node);
  }
  return {leaders.begin(), leaders.end()};
}

std::vector<std::array<NodeId, 2>> choose_followers(const Cluster& cluster) {
  const std::vector<NodeId> ring = ring_of(cluster);
  std::vector<std::array<NodeId, 2>> followers(ring.size());
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const NodeId leader = ring[place];
    const auto nearest = [&](std::size_t stride, NodeId taken) {
      for (std::size_t steps = 1; steps < ring.size(); ++steps) {
        const NodeId node = ring[(place + steps * stride) % ring.size()];
        if (cluster.may_share_a_shard(node, leader) && cluster.may_share_a_shard(node, taken) &&
            (taken != leader || cluster.nodes[node].leads))
          return node;
      }
      return taken;
    };
    const NodeId after = nearest(1, leader);
    followers[leader] = {after, nearest(ring.size() - 1, after)};
  }
  return followers;
}

void widen_to_five(const Cluster& cluster, std::vector<NodeId>& homes, std::vector<std::uint32_t>& held) {
  std::vector<NodeId> ring = ring_of(cluster);
  std::ranges::rotate(ring, std::ranges::find(ring, homes.front()));
  while (homes.size() < 5) {
    std::vector<NodeId> near;
    for (const NodeId node : ring) {
      const auto is_beside_it = [&](NodeId home) { return !cluster.may_share_a_shard(node, home); };
      if (near.size() < most_neighbours && std::ranges::count(homes, node) == 0 &&
          std::ranges::count_if(homes, is_beside_it) < 2)
        near.push_back(node);
    }
    homes.push_back(std::ranges::min(near, {}, [&](NodeId node) {
      return std::pair{!cluster.nodes[node].leads, held[node]};
    }));
    ++held[homes.back()];
  }
  std::ranges::stable_partition(homes, [&](NodeId node) { return cluster.nodes[node].leads; });
}

}  // namespace tw::plan
