#include "plan/units.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/units.hpp"
#include "plan/merger.hpp"
#include "plan/packets.hpp"
#include "plan/shards.hpp"

namespace tw::plan {
namespace {

// Traffic to a federate with no deadline can wait and travel in large batches, so it costs less to cut.
constexpr double bulk_tie = 0.1;
constexpr double most_bulk_parcels = 25;

// Any federate takes about this long for a tag, on top of its `cost`.
constexpr double seconds_a_turn = 1e-6;
// What is left of the stake in a connection that could cross while its receiver waits for another anyway.
constexpr double shadowed_stake = 1e-6;

std::vector<Unit> single_federates(const Topology& topology, const Traffic& traffic,
                                   std::span<const ShardLane> lanes) {
  std::vector<Unit> units;
  units.reserve(topology.size());
  for (FederateId id = 0; id < topology.size(); ++id) {
    units.push_back({.load = traffic.load[id],
                     .burst = seconds_a_turn + in_seconds(topology.federate(id).cost),
                     .pin = topology.federate(id).pin,
                     .realtime = lanes[id] == ShardLane::realtime});
  }
  const std::vector<Grouping>& apart = topology.federation.apart;
  for (std::uint32_t group = 0; group < apart.size(); ++group) {
    for (const FederateId id : apart[group].federates) units[id].apart.push_back(group);
  }
  return units;
}

bool kept_apart(const Unit& a, const Unit& b) {
  const auto& [few, many] =
      a.apart.size() < b.apart.size() ? std::tie(a.apart, b.apart) : std::tie(b.apart, a.apart);
  return std::ranges::any_of(
      few, [&many = many](std::uint32_t group) { return std::ranges::binary_search(many, group); });
}

void tie_units(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes,
               Units& units) {
  for (const Connection& wire : topology.federation.connections) {
    const UnitId from = units.of[wire.from];
    const UnitId to = units.of[wire.to];
    if (from == to) continue;
    const Traffic::Flow& flow = traffic.flows[topology.port(wire)];
    const bool bulk = lanes[wire.to] == ShardLane::bulk;
    units.arcs.push_back({from, to, link_packets(bulk ? std::min(flow.tags, most_bulk_parcels) : flow.tags)});
    // A pinned unit cannot step aside later, so it must not attract one that it is kept apart from.
    const bool pinned = units.all[from].pin != none || units.all[to].pin != none;
    if (pinned && kept_apart(units.all[from], units.all[to])) continue;
    units.ties.push_back({from, to, (bulk ? bulk_tie : 1) * flow.events()});
  }
}

}  // namespace

std::vector<double> Units::loads() const {
  std::vector<double> result;
  result.reserve(all.size());
  for (const Unit& unit : all) result.push_back(unit.load);
  return result;
}

Units form_units(const Topology& topology, const Loops& loops, const Traffic& traffic,
                 std::span<const ShardLane> lanes, std::uint32_t nodes, Findings& findings) {
  Merger merger{single_federates(topology, traffic, lanes)};
  for (const Grouping& group : topology.federation.together) {
    Merger::Merge merge = merger.consider(group.federates);
    if (!merge.pins_differ && !merge.has_apart_pair) {
      merger.commit(std::move(merge));
      continue;
    }
    findings.error("together", group.location, [&] {
      return fmt::format("{} cannot be together with the rest of its group: two of them are {}",
                         topology.federate(group.federates.front()).name,
                         merge.pins_differ ? "pinned to different nodes" : "also to be kept apart");
    });
  }

  const double share = std::accumulate(traffic.load.begin(), traffic.load.end(), 0.0) / nodes;
  for (const Loop& loop : loops.all) {
    Merger::Merge merge = merger.consider(loop.federates);
    const bool fits = nodes == 1 || merge.unit.load <= std::max(share, light_load);
    if (fits && !merge.pins_differ && !merge.has_apart_pair) merger.commit(std::move(merge));
  }

  Units units = merger.finish();
  tie_units(topology, traffic, lanes, units);
  return units;
}

std::vector<Tie> avoidable_stakes(const Topology& topology, const Stakes& stakes, const Units& units,
                                  std::span<const ShardLane> lanes, const Cluster& cluster) {
  const std::vector<Connection>& wires = topology.federation.connections;
  std::vector<bool> must_cross;
  must_cross.reserve(wires.size());
  for (const Connection& wire : wires) {
    const UnitId from = units.of[wire.from];
    const UnitId to = units.of[wire.to];
    must_cross.push_back(
        !may_share_shard(topology, lanes, cluster, wire.from, wire.to) ||
        (cluster.nodes.size() > 1 && from != to && kept_apart(units.all[from], units.all[to])));
  }
  const std::vector<std::uint32_t> forced = stakes.crossings_before(must_cross);
  std::vector<Tie> ties;
  for (ConnectionId id = 0; id < wires.size(); ++id) {
    const Connection& wire = wires[id];
    if (must_cross[id] || units.of[wire.from] == units.of[wire.to] || stakes.of(wire) == 0) continue;
    const bool shadowed = forced[topology.sending_phase(wire)] < forced[topology.receiving_phase(wire)];
    ties.push_back(
        {units.of[wire.from], units.of[wire.to], stakes.of(wire) * (shadowed ? shadowed_stake : 1)});
  }
  return ties;
}

}  // namespace tw::plan
