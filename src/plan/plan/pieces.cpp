#include "plan/pieces.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

namespace tw::plan {
namespace {

constexpr int most_rounds = 6;
/// A unit joins a neighbour whose tie is this much heavier than its next. One that is torn waits, since
/// joining either could bridge two groups.
constexpr double clear_lead = 1.2;
/// And only if the tie is this share of its own load.
constexpr double least_tie = 0.1;

/// The graph in which units with the same label are one. No label is above the number of units.
Units contract(const Units& units, std::span<const std::uint32_t> labels) {
  Units result;
  std::vector<UnitId> of_label(units.all.size(), none);
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    UnitId& id = of_label[labels[unit]];
    if (id == none) {
      id = static_cast<UnitId>(result.all.size());
      result.all.push_back({.realtime = units.all[unit].realtime});
    }
    result.of.push_back(id);
    result.all[id].load += units.all[unit].load;
    if (units.all[unit].pin != none) result.all[id].pin = units.all[unit].pin;
  }
  boost::unordered_flat_map<Pair, std::size_t> positions;
  for (const Tie& tie : units.ties) {
    const Pair ends = std::minmax(result.of[tie.a], result.of[tie.b]);
    if (ends.first == ends.second) continue;
    const auto [position, is_new] = positions.try_emplace(ends, result.ties.size());
    if (is_new) result.ties.push_back({ends.first, ends.second});
    result.ties[position->second].weight += tie.weight;
  }
  return result;
}

/// Labels each unit, and the neighbour that it clearly prefers, alike. The ties must have been added up.
std::vector<std::uint32_t> join_preferred(const Units& units) {
  struct Preference {
    UnitId neighbour = none;
    double heaviest = 0;
    double next = 0;
  };
  std::vector<Preference> preferences(units.all.size());
  for (const Tie& tie : units.ties) {
    if (units.all[tie.a].realtime != units.all[tie.b].realtime) continue;
    for (const auto& [unit, neighbour] : {Pair{tie.a, tie.b}, Pair{tie.b, tie.a}}) {
      Preference& known = preferences[unit];
      known.next = std::max(known.next, std::min(known.heaviest, tie.weight));
      if (tie.weight > known.heaviest) known = {neighbour, tie.weight, known.next};
    }
  }
  boost::disjoint_sets_with_storage<> sets{units.all.size()};
  std::vector<NodeId> pins;  // Valid at each set's root.
  pins.reserve(units.all.size());
  for (const Unit& unit : units.all) pins.push_back(unit.pin);
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const auto [neighbour, heaviest, next] = preferences[unit];
    if (heaviest <= std::max(clear_lead * next, least_tie * units.all[unit].load)) continue;
    const NodeId own = pins[sets.find_set(unit)];
    const NodeId other = pins[sets.find_set(neighbour)];
    if (own != none && other != none && own != other) continue;
    sets.union_set(unit, neighbour);
    pins[sets.find_set(unit)] = own == none ? other : own;
  }
  std::vector<std::uint32_t> labels = counting(units.all.size());
  for (std::uint32_t& label : labels) label = static_cast<std::uint32_t>(sets.find_set(label));
  return labels;
}

Units form_groups(const Units& units) {
  Units groups = contract(units, counting(units.all.size()));
  for (int round = 0; round < most_rounds; ++round) {
    Units larger = contract(groups, join_preferred(groups));
    if (larger.all.size() == groups.all.size()) break;
    for (UnitId& group : groups.of) group = larger.of[group];
    larger.of = std::move(groups.of);
    groups = std::move(larger);
  }
  return groups;
}

}  // namespace

Units form_pieces(const Units& units, double most_load) {
  const Units groups = form_groups(units);
  std::vector<std::uint32_t> counts;
  counts.reserve(groups.all.size());
  for (const Unit& group : groups.all)
    counts.push_back(static_cast<std::uint32_t>(std::ceil(group.load / most_load)));
  const std::vector<std::uint32_t> parts = partition_each(units.loads(), units.ties, groups.of, counts);

  boost::unordered_flat_map<Pair, UnitId> first_units;
  std::vector<std::uint32_t> labels = counting(units.all.size());
  for (std::uint32_t& label : labels)
    label = first_units.try_emplace({groups.of[label], parts[label]}, label).first->second;
  Units pieces = contract(units, labels);

  boost::unordered_flat_map<Pair, std::size_t> positions;
  for (const Arc& arc : units.arcs) {
    const Pair ends{pieces.of[arc.from], pieces.of[arc.to]};
    if (ends.first == ends.second) continue;
    const auto [position, is_new] = positions.try_emplace(ends, pieces.arcs.size());
    if (is_new) pieces.arcs.push_back({ends.first, ends.second});
    double& packets = pieces.arcs[position->second].packets;
    packets = std::max(packets, arc.packets);
  }
  return pieces;
}

}  // namespace tw::plan
