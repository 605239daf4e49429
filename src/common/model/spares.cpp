#include "model/spares.hpp"

#include <algorithm>

namespace tw {
namespace {

/// A shard outlasts the loss of that many nodes, one after another.
constexpr std::size_t most_spares = 5;
/// So that some are in another rack than both copies that stay.
constexpr std::ptrdiff_t most_in_a_rack = 2;

/// A thread of the same kind as `like`.
WorkerAddress worker_on(const Cluster& cluster, NodeId node, WorkerAddress like) {
  const NodeSpec& spec = cluster.nodes[node];
  if (like.worker == 0) return {node, 0};
  if (like.worker == cluster.nodes[like.node].python_worker()) return {node, spec.python_worker()};
  return {node, 1 + (like.worker - 1) % spec.threads};
}

}  // namespace

std::vector<WorkerAddress> spares_of(const Cluster& cluster, std::span<const WorkerAddress> planned) {
  std::vector<WorkerAddress> spares;
  if (planned.size() != std::tuple_size_v<Places>) return spares;
  for (std::size_t step = 1; step < cluster.nodes.size() && spares.size() < most_spares; ++step) {
    const auto node = static_cast<NodeId>((planned.front().node + step) % cluster.nodes.size());
    const auto is_beside_it = [&](WorkerAddress spare) {
      return !cluster.may_share_a_shard(node, spare.node);
    };
    if (std::ranges::count(planned, node, &WorkerAddress::node) == 0 &&
        std::ranges::count_if(spares, is_beside_it) < most_in_a_rack)
      spares.push_back(worker_on(cluster, node, planned.front()));
  }
  return spares;
}

std::vector<WorkerAddress> possible_holders(const Cluster& cluster, std::span<const WorkerAddress> planned) {
  std::vector<WorkerAddress> all = spares_of(cluster, planned);
  all.insert(all.begin(), planned.begin(), planned.end());
  return all;
}

std::vector<WorkerAddress> likely_holders(std::span<const WorkerAddress> planned, const Places& places) {
  std::vector<WorkerAddress> all{planned.begin(), planned.end()};
  for (const Place& place : places) {
    if (place.holder) all.push_back(*place.holder);
  }
  return all;
}

}  // namespace tw
