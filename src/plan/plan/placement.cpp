#include "plan/placement.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "plan/bundles.hpp"
#include "plan/burdens.hpp"
#include "plan/merger.hpp"
#include "plan/pieces.hpp"
#include "plan/ring.hpp"
#include "plan/separation.hpp"
#include "plan/threads.hpp"

namespace tw::plan {
namespace {

/// Up to here every node talks to every other anyway, so an even load is all that there is to gain.
constexpr std::uint32_t few_nodes = 8;
/// Of a node's share, so that the bulk work which it takes from others leaves it room.
constexpr double most_gathered = 0.25;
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
/// ring. Neighbours carry each other's copies. Every node calls the first shard's, since it decides stops, so
/// the ring begins among those of middling burden.
std::vector<NodeId> alternate(const Units& units, const Burdens& burdens, std::uint32_t nodes) {
  std::vector<NodeId> renamed = counting(nodes);
  std::vector<NodeId> places = renamed;
  for (const Unit& unit : units.all) {
    if (unit.pin != none) places[unit.pin] = none;
  }
  std::erase(places, none);
  std::vector<NodeId> ranked = places;
  std::ranges::stable_sort(ranked, std::greater{}, [&](NodeId node) { return burdens.of(node); });
  if (places.size() > 2) std::ranges::rotate(places, places.begin() + 2);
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

/// Adds the few stakes that are left between bundles to the ties, so that they weigh as much as all the
/// traffic.
void weigh_stakes_in(Units& units) {
  const auto sum = [](std::span<const Tie> ties) {
    return std::accumulate(ties.begin(), ties.end(), 0.0,
                           [](double all, Tie tie) { return all + tie.weight; });
  };
  if (units.stakes.empty()) return;
  const double scale = std::max(1.0, sum(units.ties)) / sum(units.stakes);
  for (const Tie& stake : units.stakes) units.ties.push_back({stake.a, stake.b, scale * stake.weight});
}

/// By UnitId. A bundle steps aside as a whole for `apart`, and comes to pieces only where that is not enough.
std::vector<NodeId> separate_bundles(const Federation& federation, const Units& units, const Units& bundles,
                                     std::vector<NodeId> node_of_bundle, std::uint32_t nodes,
                                     std::vector<Crowded>& crowded) {
  const auto nodes_of_units = [&] {
    std::vector<NodeId> node_of = bundles.of;
    for (NodeId& node : node_of) node = node_of_bundle[node];
    return node_of;
  };
  const std::vector<double> of_units = local_attachment(units, nodes_of_units());
  std::vector<double> of_bundles(bundles.all.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) of_bundles[bundles.of[unit]] += of_units[unit];
  separate(bundles, federation.apart.size(), of_bundles, nodes, node_of_bundle);

  std::vector<NodeId> node_of = nodes_of_units();
  crowded = separate(units, federation.apart.size(), of_units, nodes, node_of);
  return node_of;
}

/// What each node has of each bundle. The result's `of` is by UnitId.
Units regroup(const Units& units, std::span<const UnitId> bundle_of, std::span<const NodeId> node_of) {
  Merger merger{units.all};
  boost::unordered_flat_map<Pair, std::vector<UnitId>> members;
  for (UnitId unit = 0; unit < units.all.size(); ++unit)
    members[{bundle_of[unit], node_of[unit]}].push_back(unit);
  for (const auto& [key, parts] : members) merger.commit(merger.consider(parts));
  return merger.finish(units);
}

/// Beside a busy realtime shard, a bulk shard commits all the time, and is linked to all others. So the bulk
/// work of several nodes goes to the first of them.
void gather_bulk(const Units& units, std::uint32_t nodes, double share, std::vector<NodeId>& node_of) {
  const auto is_free = [](const Unit& unit) {
    return !unit.realtime && unit.pin == none && unit.apart.empty();
  };
  std::vector<double> bulk(nodes);
  std::vector<double> urgent(nodes);
  for (UnitId unit = 0; unit < units.all.size(); ++unit)
    (units.all[unit].realtime ? urgent : bulk)[node_of[unit]] += units.all[unit].load;
  std::vector<NodeId> gathered_at = counting(nodes);
  for (NodeId node = 1, host = 0; node < nodes; ++node) {
    if (urgent[node] < light_load || bulk[node] == 0) continue;
    if (bulk[host] == 0 || bulk[host] + bulk[node] > std::max(roomy_load, most_gathered * share)) host = node;
    if (host != node) bulk[host] += bulk[node];
    gathered_at[node] = host;
  }
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    if (is_free(units.all[unit])) node_of[unit] = gathered_at[node_of[unit]];
  }
}

/// Here a node goes by its place among the `leaders`, in the pins of `units` too.
std::vector<WorkerAddress> place_on(std::span<const NodeId> leaders, const Topology& topology,
                                    const Units& units, const Cluster& cluster,
                                    std::vector<Crowded>& crowded) {
  const auto nodes = static_cast<std::uint32_t>(leaders.size());
  const std::vector<double> loads = units.loads();
  const double share = std::accumulate(loads.begin(), loads.end(), 0.0) / nodes;
  const double most_load = std::max(roomy_load, most_imbalance * share);
  Units bundles = form_bundles(units, cluster);
  weigh_stakes_in(bundles);
  const std::vector<NodeId> node_of_unit = separate_bundles(
      topology.federation, units, bundles,
      nodes <= few_nodes ? cut(bundles, nodes, nodes) : place_by_packets(bundles, nodes, share, most_load),
      nodes, crowded);

  bundles = regroup(units, bundles.of, node_of_unit);
  weigh_stakes_in(bundles);
  std::vector<NodeId> node_of(bundles.all.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) node_of[bundles.of[unit]] = node_of_unit[unit];
  if (nodes <= few_nodes && has_idle_node(node_of, nodes)) {
    Burdens burdens{bundles, std::move(node_of), nodes, most_load};
    burdens.employ_idle_nodes();
    node_of = burdens.node_of();
  }
  gather_bulk(bundles, nodes, share, node_of);
  for (NodeId& node : node_of) node = leaders[node];
  std::vector<UnitId> bundle_of = units.of;
  for (UnitId& unit : bundle_of) unit = bundles.of[unit];
  bundles.of = std::move(bundle_of);
  const std::vector<WorkerAddress> of_bundles = assign_threads(topology, bundles, node_of, cluster);
  std::vector<WorkerAddress> homes;
  homes.reserve(topology.size());
  for (const UnitId bundle : bundles.of) homes.push_back(of_bundles[bundle]);
  return homes;
}

}  // namespace

std::vector<WorkerAddress> place(const Topology& topology, Units units, const Cluster& cluster,
                                 Findings& findings) {
  std::vector<NodeId> pins;
  pins.reserve(units.all.size());
  for (const Unit& unit : units.all) pins.push_back(unit.pin);
  std::vector<NodeId> pinned = pins;
  std::erase(pinned, none);
  std::size_t count = count_leaders(topology, units, cluster);
  for (const Grouping& group : topology.federation.apart) count = std::max(count, group.federates.size());

  // Overlapping `apart` groups may need more nodes than any one of them has members.
  for (;; count *= 2) {
    const std::vector<NodeId> leaders = spread_leaders(cluster, pinned, count);
    for (UnitId unit = 0; unit < pins.size(); ++unit) {
      if (pins[unit] != none)
        units.all[unit].pin = std::ranges::lower_bound(leaders, pins[unit]) - leaders.begin();
    }
    std::vector<Crowded> crowded;
    std::vector<WorkerAddress> homes = place_on(leaders, topology, units, cluster, crowded);
    const auto could_move = [&](const Crowded& each) { return pins[each.unit] == none; };
    if (count < cluster.nodes.size() && std::ranges::any_of(crowded, could_move)) continue;
    report(topology.federation, units, crowded, findings);
    return homes;
  }
}

}  // namespace tw::plan
