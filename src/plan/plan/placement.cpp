#include "plan/placement.hpp"

#include <algorithm>
#include <cmath>

#include "plan/burdens.hpp"
#include "plan/pieces.hpp"
#include "plan/separation.hpp"

namespace tw::plan {
namespace {

/// Up to here every node talks to every other anyway, so an even load is all that there is to gain.
constexpr std::uint32_t few_nodes = 8;
/// With more, a node may get this much to keep a group whole, however little its share is.
constexpr double roomy_load = 3 * light_load;
constexpr double pieces_per_share = 8;
constexpr double most_imbalance = 1.05;

/// METIS cannot fix a vertex in a part. So all that is pinned to a node becomes one vertex, and afterwards
/// each part goes to the node whose vertex it holds.
std::vector<NodeId> cut(const Units& units, std::uint32_t parts, std::uint32_t nodes) {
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
    vertex_weights[vertex] += units.all[unit].load;
    vertex_of.push_back(vertex);
  }
  std::vector<Tie> ties;
  ties.reserve(units.ties.size());
  for (const Tie& tie : units.ties) ties.push_back({vertex_of[tie.a], vertex_of[tie.b], tie.weight});
  const std::vector<std::uint32_t> part_of = partition(vertex_weights, ties, parts);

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

/// Renumbers the nodes that nothing is pinned to, so that the most burdened stand beside the least in the
/// ring. Neighbours carry each other's copies.
std::vector<NodeId> alternate(const Units& units, const Burdens& burdens, std::uint32_t nodes) {
  std::vector<NodeId> renamed = counting(nodes);
  std::vector<NodeId> places = renamed;
  for (const Unit& unit : units.all) {
    if (unit.pin != none) places[unit.pin] = none;
  }
  std::erase(places, none);
  std::vector<NodeId> ranked = places;
  std::ranges::stable_sort(ranked, std::greater{}, [&](NodeId node) { return burdens.of(node); });
  for (std::size_t place = 0; place < places.size(); ++place)
    renamed[ranked[place % 2 == 0 ? place / 2 : places.size() - 1 - place / 2]] = places[place];
  return renamed;
}

/// Cuts the pieces into no more parts than their load needs. They then spread as far as that spares packets.
std::vector<NodeId> place_by_packets(const Units& units, std::uint32_t nodes, double share,
                                     double most_load) {
  const Units pieces = form_pieces(units, std::max(roomy_load, share / pieces_per_share));
  const auto parts = static_cast<std::uint32_t>(std::ceil(nodes * std::min(1.0, share / light_load)));
  Burdens burdens{pieces, cut(pieces, parts, nodes), nodes, most_load};
  burdens.ease();
  const std::vector<NodeId> renamed = alternate(pieces, burdens, nodes);
  std::vector<NodeId> node_of = pieces.of;
  for (NodeId& node : node_of) node = renamed[burdens.node_of()[node]];
  return node_of;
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

bool has_idle_node(std::span<const NodeId> node_of, std::uint32_t nodes) {
  std::vector<bool> busy(nodes);
  for (const NodeId node : node_of) busy[node] = true;
  return std::ranges::count(busy, false) > 0;
}

/// Cuts each node's realtime units again, among its threads.
std::vector<WorkerAddress> assign_workers(const Units& units, std::span<const NodeId> node_of,
                                          const Cluster& cluster) {
  std::vector<NodeId> sharing(node_of.begin(), node_of.end());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    if (!units.all[unit].realtime) sharing[unit] = none;
  }
  std::vector<std::uint32_t> threads;
  threads.reserve(cluster.nodes.size());
  for (const NodeSpec& node : cluster.nodes) threads.push_back(node.threads);
  const std::vector<std::uint32_t> parts = partition_each(units.loads(), units.ties, sharing, threads);
  std::vector<WorkerAddress> addresses;
  addresses.reserve(units.all.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit)
    addresses.push_back({node_of[unit], 1 + parts[unit]});
  return addresses;
}

}  // namespace

std::vector<WorkerAddress> place(const Federation& federation, const Units& units, const Cluster& cluster,
                                 Findings& findings) {
  const auto nodes = static_cast<std::uint32_t>(cluster.nodes.size());
  const std::vector<double> loads = units.loads();
  const double share = std::accumulate(loads.begin(), loads.end(), 0.0) / nodes;
  const double most_load = std::max(roomy_load, most_imbalance * share);
  std::vector<NodeId> node_of =
      nodes <= few_nodes ? cut(units, nodes, nodes) : place_by_packets(units, nodes, share, most_load);

  separate(federation, units, local_attachment(units, node_of), nodes, node_of, findings);
  if (has_idle_node(node_of, nodes)) {
    Burdens burdens{units, std::move(node_of), nodes, most_load};
    burdens.employ_idle_nodes();
    node_of = burdens.node_of();
  }
  return assign_workers(units, node_of, cluster);
}

}  // namespace tw::plan
