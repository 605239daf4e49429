#include "plan/units.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <set>

#include "plan/packets.hpp"

namespace tw::plan {
namespace {

// Traffic to a federate with no deadline can wait and travel in large batches, so it costs less to cut.
constexpr double bulk_tie = 0.1;
constexpr double most_bulk_parcels = 25;

/// Merges federates into units.
class Merger {
 public:
  Merger(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes)
      : sets_(topology.size()), units_(topology.size()), apart_(topology.size()) {
    for (FederateId id = 0; id < topology.size(); ++id) {
      units_[id] = {.load = traffic.load[id],
                    .pin = topology.federate(id).pin,
                    .realtime = lanes[id] == ShardLane::realtime};
    }
    const std::vector<Grouping>& apart = topology.federation.apart;
    for (std::uint32_t group = 0; group < apart.size(); ++group) {
      for (const FederateId id : apart[group].federates) apart_[id].insert(group);
    }
  }

  struct Merge {
    std::vector<std::size_t> roots;
    std::size_t most_apart = 0;  // The root with the most groups, which are not gone through.
    Unit unit;
    bool pins_differ = false;
    bool has_apart_pair = false;
  };

  /// What merging these federates would give.
  Merge consider(std::span<const FederateId> federates) {
    Merge merge;
    for (const FederateId id : federates) merge.roots.push_back(sets_.find_set(id));
    std::ranges::sort(merge.roots);
    merge.roots.erase(std::ranges::unique(merge.roots).begin(), merge.roots.end());
    if (merge.roots.empty()) return merge;
    merge.most_apart =
        std::ranges::max(merge.roots, {}, [&](std::size_t root) { return apart_[root].size(); });
    std::set<std::uint32_t> others_apart;
    Unit& whole = merge.unit;
    for (const std::size_t root : merge.roots) {
      const Unit& part = units_[root];
      whole.load += part.load;
      whole.realtime |= part.realtime;
      if (root != merge.most_apart) {
        for (const std::uint32_t group : apart_[root])
          merge.has_apart_pair |=
              apart_[merge.most_apart].contains(group) || !others_apart.insert(group).second;
      }
      if (part.pin == none) continue;
      merge.pins_differ |= whole.pin != none && whole.pin != part.pin;
      whole.pin = part.pin;
    }
    return merge;
  }

  void commit(Merge merge) {
    if (merge.roots.empty()) return;
    std::set<std::uint32_t> apart = std::exchange(apart_[merge.most_apart], {});
    for (const std::size_t root : merge.roots) {
      apart.merge(apart_[root]);
      sets_.union_set(merge.roots.front(), root);
    }
    const std::size_t whole = sets_.find_set(merge.roots.front());
    units_[whole] = std::move(merge.unit);
    apart_[whole] = std::move(apart);
  }

  /// Units are numbered by their first federates.
  Units finish() {
    Units units;
    std::vector<UnitId> of_root(units_.size(), none);
    for (std::size_t id = 0; id < units_.size(); ++id) {
      const std::size_t root = sets_.find_set(id);
      if (of_root[root] == none) {
        of_root[root] = static_cast<UnitId>(units.all.size());
        units.all.push_back(std::move(units_[root]));
        units.all.back().apart.assign(apart_[root].begin(), apart_[root].end());
      }
      units.of.push_back(of_root[root]);
    }
    return units;
  }

 private:
  boost::disjoint_sets_with_storage<> sets_;
  // Both are valid at each set's root.
  std::vector<Unit> units_;
  std::vector<std::set<std::uint32_t>> apart_;
};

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
  Merger merger{topology, traffic, lanes};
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

}  // namespace tw::plan
