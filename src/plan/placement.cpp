#include "plan/placement.hpp"

#include <algorithm>
#include <map>
#include <queue>

#include "plan/separation.hpp"

namespace tw::plan {
namespace {

// Each node that a hub's neighbours run on costs the hub's node several packets a tick.
constexpr double widest_spread = 8;

/// METIS cannot fix a vertex in a part. So all that is pinned to a node becomes one vertex, and afterwards
/// each part goes to the node whose vertex it holds.
std::vector<NodeId> cut(const Units& units, std::span<const double> weights, std::uint32_t nodes) {
  std::vector<std::uint32_t> anchors(nodes, none);
  std::vector<std::uint32_t> vertex_of;
  std::vector<double> vertex_weights;
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const NodeId pin = units.all[unit].pin;
    std::uint32_t vertex = pin == none ? none : anchors[pin];
    if (vertex == none) {
      vertex = static_cast<std::uint32_t>(vertex_weights.size());
      vertex_weights.push_back(0);
    }
    if (pin != none) anchors[pin] = vertex;
    vertex_weights[vertex] += weights[unit];
    vertex_of.push_back(vertex);
  }
  std::vector<Tie> ties;
  ties.reserve(units.ties.size());
  for (const Tie& tie : units.ties) ties.push_back({vertex_of[tie.a], vertex_of[tie.b], tie.weight});
  const std::vector<std::uint32_t> part_of = partition(vertex_weights, ties, nodes);

  std::vector<NodeId> node_of_part(nodes, none);
  std::vector<NodeId> unmatched;
  for (NodeId node = 0; node < nodes; ++node) {
    if (anchors[node] != none && node_of_part[part_of[anchors[node]]] == none) {
      node_of_part[part_of[anchors[node]]] = node;
    } else {
      unmatched.push_back(node);
    }
  }
  auto next = unmatched.begin();
  for (NodeId& node : node_of_part) {
    if (node == none) node = *next++;
  }

  std::vector<NodeId> node_of;
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const NodeId pin = units.all[unit].pin;
    node_of.push_back(pin == none ? node_of_part[part_of[vertex_of[unit]]] : pin);
  }
  return node_of;
}

/// Where a hub's neighbours lie on too many nodes, makes the units there look lighter, so that the next cut
/// packs them closer. No node is meant to get more than a light load by it. Returns whether anything changed.
bool lighten_crowds(const Units& units, std::span<const NodeId> node_of, std::uint32_t nodes,
                    std::vector<double>& weights) {
  const double least_factor = std::accumulate(weights.begin(), weights.end(), 0.0) / nodes / light_load;
  if (least_factor >= 1) return false;

  std::vector<Pair> reach;
  for (const Tie& tie : units.ties) {
    if (units.all[tie.a].realtime != units.all[tie.b].realtime) continue;
    reach.emplace_back(tie.a, node_of[tie.b]);
    reach.emplace_back(tie.b, node_of[tie.a]);
  }
  std::ranges::sort(reach);
  reach.erase(std::ranges::unique(reach).begin(), reach.end());
  const Lists reached{units.all.size(), reach};

  std::map<std::pair<NodeId, bool>, double> factors;
  for (UnitId hub = 0; hub < reached.size(); ++hub) {
    const auto spread = static_cast<double>(reached[hub].size());
    if (spread <= widest_spread) continue;
    for (const NodeId node : reached[hub]) {
      double& factor = factors.try_emplace({node, units.all[hub].realtime}, 1).first->second;
      factor = std::max(least_factor, std::min(factor, widest_spread / spread));
    }
  }
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const auto factor = factors.find({node_of[unit], units.all[unit].realtime});
    if (factor != factors.end()) weights[unit] *= factor->second;
  }
  return !factors.empty();
}

/// For each unit, the weight of its ties to others on its node.
std::vector<double> local_attachment(const Units& units, std::span<const NodeId> node_of) {
  std::vector<double> attachment(units.all.size());
  for (const Tie& tie : units.ties) {
    if (node_of[tie.a] != node_of[tie.b]) continue;
    attachment[tie.a] += tie.weight;
    attachment[tie.b] += tie.weight;
  }
  return attachment;
}

/// Gives each idle node a unit of the busiest node that has one to spare: the one that is least tied to its
/// neighbours there, so that few paths get another hop.
void employ_idle_nodes(const Units& units, std::uint32_t nodes, std::vector<NodeId>& node_of) {
  const std::vector<double> attachment = local_attachment(units, node_of);
  const Lists residents = Lists::positions(nodes, node_of);
  std::vector<std::vector<UnitId>> spare(nodes);
  std::priority_queue<std::pair<double, NodeId>> busiest;
  for (NodeId node = 0; node < nodes; ++node) {
    double load = 0;
    for (const UnitId unit : residents[node]) {
      load += units.all[unit].load;
      if (units.all[unit].pin == none) spare[node].push_back(unit);
    }
    std::ranges::stable_sort(spare[node], std::greater{}, [&](UnitId unit) { return attachment[unit]; });
    if (!spare[node].empty() && spare[node].size() == residents[node].size())
      spare[node].erase(spare[node].begin());
    if (!spare[node].empty()) busiest.emplace(load, node);
  }
  for (NodeId idle = 0; idle < nodes && !busiest.empty(); ++idle) {
    if (!residents[idle].empty()) continue;
    const auto [load, donor] = busiest.top();
    busiest.pop();
    const UnitId unit = spare[donor].back();
    spare[donor].pop_back();
    node_of[unit] = idle;
    if (!spare[donor].empty()) busiest.emplace(load - units.all[unit].load, donor);
  }
}

/// Cuts each node's realtime units again, among its threads.
std::vector<WorkerAddress> assign_workers(const Units& units, std::span<const NodeId> node_of,
                                          const Cluster& cluster) {
  struct Subgraph {
    std::vector<UnitId> units;
    std::vector<double> weights;
    std::vector<Tie> ties;
  };
  std::vector<Subgraph> subgraphs(cluster.nodes.size());
  std::vector<std::uint32_t> vertex_of(units.all.size(), none);
  std::vector<WorkerAddress> addresses;
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    addresses.push_back({node_of[unit], 1});
    if (!units.all[unit].realtime) continue;
    Subgraph& subgraph = subgraphs[node_of[unit]];
    vertex_of[unit] = static_cast<std::uint32_t>(subgraph.units.size());
    subgraph.units.push_back(unit);
    subgraph.weights.push_back(units.all[unit].load);
  }
  for (const Tie& tie : units.ties) {
    if (node_of[tie.a] == node_of[tie.b] && vertex_of[tie.a] != none && vertex_of[tie.b] != none)
      subgraphs[node_of[tie.a]].ties.push_back({vertex_of[tie.a], vertex_of[tie.b], tie.weight});
  }
  for (NodeId node = 0; node < subgraphs.size(); ++node) {
    const Subgraph& subgraph = subgraphs[node];
    const std::vector<std::uint32_t> parts =
        partition(subgraph.weights, subgraph.ties, cluster.nodes[node].threads);
    for (std::size_t vertex = 0; vertex < parts.size(); ++vertex)
      addresses[subgraph.units[vertex]].worker += parts[vertex];
  }
  return addresses;
}

}  // namespace

std::vector<WorkerAddress> place(const Federation& federation, const Units& units, const Cluster& cluster,
                                 Findings& findings) {
  const auto nodes = static_cast<std::uint32_t>(cluster.nodes.size());
  std::vector<double> weights;
  weights.reserve(units.all.size());
  for (const Unit& unit : units.all) weights.push_back(unit.load);
  std::vector<NodeId> node_of = cut(units, weights, nodes);
  if (lighten_crowds(units, node_of, nodes, weights)) node_of = cut(units, weights, nodes);

  separate(federation, units, local_attachment(units, node_of), nodes, node_of, findings);
  employ_idle_nodes(units, nodes, node_of);
  return assign_workers(units, node_of, cluster);
}

}  // namespace tw::plan
