#include "plan/merger.hpp"

#include <algorithm>

namespace tw::plan {

Merger::Merger(std::vector<Unit> parts) : sets_(parts.size()), units_(std::move(parts)) {
  apart_.reserve(units_.size());
  for (const Unit& unit : units_) apart_.emplace_back(unit.apart.begin(), unit.apart.end());
}

Merger::Merge Merger::consider(std::span<const UnitId> parts) {
  Merge merge;
  merge.roots.reserve(parts.size());
  for (const UnitId id : parts) merge.roots.push_back(static_cast<UnitId>(sets_.find_set(id)));
  std::ranges::sort(merge.roots);
  merge.roots.erase(std::ranges::unique(merge.roots).begin(), merge.roots.end());
  if (merge.roots.empty()) return merge;
  merge.most_apart = std::ranges::max(merge.roots, {}, [&](UnitId root) { return apart_[root].size(); });
  std::set<std::uint32_t> others_apart;
  Unit& whole = merge.unit;
  for (const UnitId root : merge.roots) {
    const Unit& part = units_[root];
    whole.load += part.load;
    whole.burst += part.burst;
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

void Merger::commit(Merge merge) {
  if (merge.roots.empty()) return;
  std::set<std::uint32_t> apart = std::exchange(apart_[merge.most_apart], {});
  for (const UnitId root : merge.roots) {
    apart.merge(apart_[root]);
    sets_.union_set(merge.roots.front(), root);
  }
  const std::size_t whole = sets_.find_set(merge.roots.front());
  units_[whole] = std::move(merge.unit);
  apart_[whole] = std::move(apart);
}

Units Merger::finish() {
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

Units Merger::finish(const Units& parts) {
  Units units = finish();
  const std::vector<UnitId>& of = units.of;
  for (const auto list : {&Units::ties, &Units::stakes}) {
    for (const Tie& tie : parts.*list) {
      if (of[tie.a] != of[tie.b]) (units.*list).push_back({of[tie.a], of[tie.b], tie.weight});
    }
  }
  for (const Arc& arc : parts.arcs) {
    if (of[arc.from] != of[arc.to]) units.arcs.push_back({of[arc.from], of[arc.to], arc.packets});
  }
  return units;
}

}  // namespace tw::plan
