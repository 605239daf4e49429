#include "plan/burdens.hpp"

#include <algorithm>
#include <queue>

namespace tw::plan {
namespace {

constexpr double events_per_packet = 200;
constexpr double overload_weight = 20;
/// What any node that leads pays for its copies and its neighbours'.
constexpr double standing_packets = 1'500;
/// Of a link's packets, this share is taken off by the number of its arcs. Otherwise two units that use one
/// link would each see no gain in leaving it.
constexpr double discount = 0.2;
constexpr double least_gain = 1e3;  // Far above rounding, and a thousandth of a packet.
constexpr int most_passes = 8;
constexpr std::size_t settled_one_in = 50;  // A pass that moves no more of the units is the last.
constexpr std::size_t most_candidates = 8;

}  // namespace

Burdens::Burdens(const Units& units, std::vector<NodeId> node_of, std::uint32_t nodes, double most_load)
    : units_(units), node_of_(std::move(node_of)), most_load_(most_load), nodes_(nodes) {
  std::vector<Pair> ends;
  ends.reserve(2 * units.arcs.size());
  for (std::uint32_t arc = 0; arc < units.arcs.size(); ++arc) {
    ends.emplace_back(units.arcs[arc].from, arc);
    ends.emplace_back(units.arcs[arc].to, arc);
    count(units.arcs[arc], true);
  }
  arcs_of_ = Lists{units.all.size(), ends};
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    nodes_[node_of_[unit]].load += units.all[unit].load;
    ++nodes_[node_of_[unit]].units;
  }
}

double Burdens::of(NodeId node) const {
  const double load = nodes_[node].load;
  return standing_packets + nodes_[node].packets +
         (load + overload_weight * std::max(0.0, load - most_load_)) / events_per_packet;
}

double Burdens::change(NodeId node, double load, double packets) {
  const double before = of(node);
  nodes_[node].load += load;
  nodes_[node].packets += packets;
  const double after = of(node);
  return (after - before) * (after * after + after * before + before * before);
}

double Burdens::count(const Arc& arc, bool add) {
  const NodeId from = node_of_[arc.from];
  const NodeId to = node_of_[arc.to];
  if (from == to) return 0;
  const auto shard = [&](UnitId unit) { return 2 * node_of_[unit] + (units_.all[unit].realtime ? 1 : 0); };
  const auto link = links_.try_emplace({shard(arc.from), shard(arc.to)}).first;
  Link& rates = link->second;
  const auto packets = [&] {
    return rates.empty() ? 0 : rates.rbegin()->first * (1 - discount / rates.rbegin()->second);
  };
  const double before = packets();
  if (add) {
    ++rates[arc.packets];
  } else if (--rates[arc.packets] == 0) {
    rates.erase(arc.packets);
  }
  const double more = packets() - before;
  if (rates.empty()) links_.erase(link);
  return change(from, 0, more) + change(to, 0, more);
}

double Burdens::lift(UnitId unit) {
  --nodes_[node_of_[unit]].units;
  double strain = change(node_of_[unit], -units_.all[unit].load, 0);
  for (const std::uint32_t arc : arcs_of_[unit]) strain += count(units_.arcs[arc], false);
  return strain;
}

double Burdens::put(UnitId unit, NodeId node) {
  node_of_[unit] = node;
  ++nodes_[node].units;
  double strain = change(node, units_.all[unit].load, 0);
  for (const std::uint32_t arc : arcs_of_[unit]) strain += count(units_.arcs[arc], true);
  return strain;
}

double Burdens::move(UnitId unit, NodeId to) {
  const double strain = lift(unit);
  return strain + put(unit, to);
}

double Burdens::try_move(UnitId unit, NodeId to) {
  const NodeId home = node_of_[unit];
  const double strain = move(unit, to);
  move(unit, home);
  return strain;
}

/// Those at the ends of its fastest arcs.
std::vector<NodeId> Burdens::neighbouring_nodes(UnitId unit) const {
  std::vector<std::pair<double, NodeId>> ends;
  for (const std::uint32_t position : arcs_of_[unit]) {
    const Arc& arc = units_.arcs[position];
    const NodeId node = node_of_[arc.from == unit ? arc.to : arc.from];
    if (node != node_of_[unit]) ends.emplace_back(-arc.packets, node);
  }
  std::ranges::sort(ends);
  std::vector<NodeId> nodes;
  for (const auto& [packets, node] : ends) {
    if (nodes.size() < most_candidates && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

void Burdens::ease() {
  for (int pass = 0; pass < most_passes; ++pass) {
    // An entry is brought up to date when it comes to the top.
    std::priority_queue<std::pair<double, NodeId>> lightest;
    for (NodeId node = 0; node < nodes_.size(); ++node) lightest.emplace(-of(node), node);
    std::size_t moved = 0;
    for (UnitId unit = 0; unit < units_.all.size(); ++unit) {
      if (units_.all[unit].pin != none) continue;
      while (-lightest.top().first < of(lightest.top().second) - 1) {
        const NodeId node = lightest.top().second;
        lightest.pop();
        lightest.emplace(-of(node), node);
      }
      std::vector<NodeId> candidates = neighbouring_nodes(unit);
      candidates.push_back(lightest.top().second);
      const NodeId home = node_of_[unit];
      std::pair best{-lift(unit) - least_gain, home};
      for (const NodeId node : candidates) {
        if (const double strain = put(unit, node); strain < best.first) best = {strain, node};
        lift(unit);
      }
      put(unit, best.second);
      moved += best.second == home ? 0 : 1;
    }
    if (moved <= units_.all.size() / settled_one_in) return;
  }
}

void Burdens::employ_idle_nodes() {
  std::vector<NodeId> idle = counting(nodes_.size());
  std::erase_if(idle, [&](NodeId node) { return nodes_[node].units > 0; });
  if (idle.empty()) return;
  // An entry is brought up to date when it comes to the top.
  std::priority_queue<std::pair<double, UnitId>> easiest;
  for (UnitId unit = 0; unit < units_.all.size(); ++unit) {
    if (units_.all[unit].pin == none) easiest.emplace(-try_move(unit, idle.front()), unit);
  }
  for (auto node = idle.begin(); node != idle.end() && !easiest.empty();) {
    const auto [ease_before, unit] = easiest.top();
    easiest.pop();
    if (nodes_[node_of_[unit]].units == 1) continue;
    const double ease_now = -try_move(unit, *node);
    if (ease_now < ease_before - least_gain) {
      easiest.emplace(ease_now, unit);
    } else {
      move(unit, *node++);
    }
  }
}

}  // namespace tw::plan
