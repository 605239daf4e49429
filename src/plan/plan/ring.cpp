#include "plan/ring.hpp"

#include <map>
#include <set>

namespace tw::plan {
namespace {

/// So that planning takes no longer for each node of a large cluster.
constexpr int most_neighbours = 6;
/// Leading weighs as much as following two leaders.
constexpr std::size_t weight_of_leading = 2;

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
  for (std::size_t part = 0; part < count && leaders.size() < count; ++part) {
    const std::size_t first = part * ring.size() / count;
    const auto stretch = std::span{ring}.subspan(first, (part + 1) * ring.size() / count - first);
    if (std::ranges::any_of(stretch, [&](NodeId node) { return leaders.contains(node); })) continue;
    const NodeId node = std::ranges::min(stretch, {}, leaders_beside);
    leaders.insert(node);
    ++leaders_beside(node);
  }
  return {leaders.begin(), leaders.end()};
}

// Where all nodes lead, these are its two neighbours in the ring, which costs each node only two peers.
std::vector<std::array<NodeId, 2>> choose_followers(const Cluster& cluster,
                                                    const std::vector<bool>& is_leader) {
  const std::vector<NodeId> ring = ring_of(cluster);
  const std::size_t all_weights = (weight_of_leading + 2) * std::ranges::count(is_leader, true);
  std::vector<std::size_t> weights(ring.size());
  for (NodeId node = 0; node < ring.size(); ++node) weights[node] = is_leader[node] ? weight_of_leading : 0;
  const auto reluctance = [&](NodeId node) {
    const bool is_full = weights[node] * ring.size() >= all_weights;
    return std::tuple{is_full, is_leader[node], is_leader[node] && !is_full ? 0 : weights[node]};
  };

  std::vector<std::array<NodeId, 2>> followers(ring.size());
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const NodeId leader = ring[place];
    if (!is_leader[leader]) continue;
    const auto choose = [&](std::size_t stride, NodeId taken) {
      NodeId best = taken;
      int seen = 0;
      for (std::size_t steps = 1; steps < ring.size() && seen < most_neighbours; ++steps) {
        const NodeId node = ring[(place + steps * stride) % ring.size()];
        if (!cluster.may_share_a_shard(node, leader) || !cluster.may_share_a_shard(node, taken) ||
            (taken == leader && !cluster.nodes[node].leads))
          continue;
        if (seen++ == 0 || reluctance(node) < reluctance(best)) best = node;
      }
      ++weights[best];
      return best;
    };
    const NodeId after = choose(1, leader);
    followers[leader] = {after, choose(ring.size() - 1, after)};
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
