#include "model/node_map.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw {
namespace {

/// A shard outlasts the loss of that many nodes, one after another.
constexpr std::size_t most_spares = 5;
/// So that some are in another rack than both copies that stay.
constexpr std::ptrdiff_t most_in_a_rack = 2;

}  // namespace

std::vector<NodeId> spares_of(const Cluster& cluster, std::span<const NodeId> homes) {
  std::vector<NodeId> spares;
  if (homes.size() < movable_copies) return spares;
  for (std::size_t step = 1; step < cluster.nodes.size() && spares.size() < most_spares; ++step) {
    const auto node = static_cast<NodeId>((homes.front() + step) % cluster.nodes.size());
    const auto is_beside_it = [&](NodeId spare) { return !cluster.may_share_a_shard(node, spare); };
    if (!cluster.nodes[node].retired && std::ranges::count(homes, node) == 0 &&
        std::ranges::count_if(spares, is_beside_it) < most_in_a_rack)
      spares.push_back(node);
  }
  return spares;
}

bool fits_beside(const Cluster& cluster, NodeId node, std::span<const NodeId> others) {
  const auto is_beside_it = [&](NodeId other) { return !cluster.may_share_a_shard(node, other); };
  return std::ranges::count(others, node) == 0 &&
         std::ranges::count_if(others, is_beside_it) < std::ssize(others) / 2;
}

bool has_room_for_five(const Cluster& cluster) {
  std::vector<std::string_view> racks;
  for (const NodeSpec& node : cluster.nodes) {
    if (node.rack.empty() || std::ranges::count(racks, node.rack) < 2) racks.push_back(node.rack);
    if (racks.size() == max_copies) return true;
  }
  return false;
}

std::vector<WorkerAddress> Sites::goals_from(std::span<const WorkerAddress> holders,
                                             const Cluster& cluster) const {
  std::vector<std::optional<WorkerAddress>> matched(holders.size());
  std::vector<WorkerAddress> free = homes;
  const auto match = [&](const auto& fits) {
    for (std::size_t copy = 0; copy < holders.size(); ++copy) {
      const auto home = std::ranges::find_if(
          free, [&](WorkerAddress each) { return fits(copy, holders[copy].node, each.node); });
      if (matched[copy] || home == free.end()) continue;
      matched[copy] = *home;
      free.erase(home);
    }
  };
  match([](std::size_t, NodeId holder, NodeId home) { return holder == home; });
  match([&](std::size_t, NodeId holder, NodeId home) {
    return holder < cluster.nodes.size() && !cluster.may_share_a_shard(holder, home);
  });
  match([this](std::size_t copy, NodeId, NodeId home) { return homes[copy].node == home; });
  std::vector<WorkerAddress> goals;
  goals.reserve(matched.size());
  for (auto next = free.begin(); const std::optional<WorkerAddress>& home : matched)
    goals.push_back(home ? *home : *next++);
  return goals;
}

std::vector<WorkerAddress> Sites::all() const {
  std::vector<WorkerAddress> workers = homes;
  workers.insert(workers.end(), spares.begin(), spares.end());
  workers.insert(workers.end(), former.begin(), former.end());
  return workers;
}

NodeMap::NodeMap(Cluster all, NodeList list) : all_(std::move(all)), planned_(all_), list_(std::move(list)) {
  const auto is_unknown = [this](NodeId node) { return node >= all_.nodes.size(); };
  for (const ShardHomes& shard : list_.shards) {
    if (shard.homes.size() < movable_copies || std::ranges::any_of(shard.all(), is_unknown))
      throw Error("the list of nodes puts shard {} on no known node", shard.shard);
  }
  planned_.nodes.resize(all_.nodes.size() - list_.added.size());
  for (NodeSpec& node : planned_.nodes) node.retired = false;
}

bool NodeMap::has(WorkerAddress worker) const {
  return worker.node < all_.nodes.size() && worker.worker <= all_.nodes[worker.node].python_worker();
}

std::string NodeMap::name_of(NodeId node) const {
  return node < all_.nodes.size() ? all_.nodes[node].name : "a new node";
}

ShardHomes NodeMap::homes_of(ShardId shard, std::span<const WorkerAddress> planned) const {
  const auto listed = std::ranges::lower_bound(list_.shards, shard, {}, &ShardHomes::shard);
  if (listed != list_.shards.end() && listed->shard == shard) return *listed;
  ShardHomes implied{.shard = shard};
  for (const WorkerAddress copy : planned) implied.homes.push_back(copy.node);
  implied.spares = spares_of(planned_, implied.homes);
  return implied;
}

Sites NodeMap::sites_of(ShardId shard, std::span<const WorkerAddress> planned) const {
  const auto workers_on = [&](const std::vector<NodeId>& nodes) {
    std::vector<WorkerAddress> workers;
    workers.reserve(nodes.size());
    for (const NodeId node : nodes) workers.push_back(worker_on(node, planned));
    return workers;
  };
  const ShardHomes nodes = homes_of(shard, planned);
  return {workers_on(nodes.homes), workers_on(nodes.spares), workers_on(nodes.former), nodes.left};
}

WorkerAddress NodeMap::worker_on(NodeId node, std::span<const WorkerAddress> planned) const {
  if (const auto own = std::ranges::find(planned, node, &WorkerAddress::node); own != planned.end())
    return *own;
  const WorkerAddress like = planned.back();  // A busy plan keeps followers off the leaders' threads.
  const NodeSpec& spec = all_.nodes.at(node);
  if (like.worker == 0) return {node, 0};
  if (like.worker == all_.nodes[like.node].python_worker()) return {node, spec.python_worker()};
  return {node, 1 + (like.worker - 1) % spec.threads};
}

}  // namespace tw
