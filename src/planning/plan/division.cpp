#include "plan/division.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace tw::plan {
namespace {

/// Fewer links are worth a heaviest part that is this much heavier.
constexpr double tolerated_excess = 1.25;

using Division = std::vector<std::uint32_t>;

/// Units that are connected, directly or not, and whose groups have the same number of parts.
struct Strand {
  std::vector<UnitId> units;
  double weight = 0;
};

/// The heaviest first.
std::vector<Strand> find_strands(const Units& units, std::span<const double> weights,
                                 std::span<const std::uint32_t> group_of,
                                 std::span<const std::uint32_t> parts) {
  boost::disjoint_sets_with_storage<> sets{group_of.size()};
  for (const Arc& arc : units.arcs) {
    const std::uint32_t from = group_of[arc.from];
    const std::uint32_t to = group_of[arc.to];
    if (from != none && to != none && parts[from] == parts[to]) sets.union_set(arc.from, arc.to);
  }
  std::vector<Strand> strands(group_of.size());
  for (UnitId unit = 0; unit < group_of.size(); ++unit) {
    if (group_of[unit] == none) continue;
    Strand& strand = strands[sets.find_set(unit)];
    strand.units.push_back(unit);
    strand.weight += weights[unit];
  }
  std::erase_if(strands, [](const Strand& strand) { return strand.units.empty(); });
  std::ranges::stable_sort(strands, std::greater{}, &Strand::weight);
  return strands;
}

/// Gives each strand the same part in every group, so a part has links only to those with its own number.
Division deal_strands(const Units& units, std::span<const double> weights,
                      std::span<const std::uint32_t> group_of, std::span<const std::uint32_t> parts) {
  Division division(group_of.size());
  std::vector<std::vector<double>> loads;  // By group and part.
  for (const std::uint32_t count : parts) loads.emplace_back(count);
  for (const Strand& strand : find_strands(units, weights, group_of, parts)) {
    // The part where this is least keeps the sum of the squares of all loads least.
    std::vector<double> overlap(parts[group_of[strand.units.front()]]);
    for (const UnitId unit : strand.units) {
      for (std::size_t part = 0; part < overlap.size(); ++part)
        overlap[part] += weights[unit] * loads[group_of[unit]][part];
    }
    const auto part = static_cast<std::uint32_t>(std::ranges::min_element(overlap) - overlap.begin());
    for (const UnitId unit : strand.units) loads[group_of[unit]][division[unit] = part] += weights[unit];
  }
  return division;
}

struct Cost {
  double heaviest = 0;  // Of the parts, each against an even share of its group.
  std::size_t links = 0;
};

Cost cost_of(const Division& division, const Units& units, std::span<const double> weights,
             std::span<const std::uint32_t> group_of, std::span<const std::uint32_t> parts) {
  const auto part_of = [&](UnitId unit) { return Pair{group_of[unit], division[unit]}; };
  boost::unordered_flat_set<std::pair<Pair, Pair>> links;
  for (const Arc& arc : units.arcs) {
    if (part_of(arc.from) != part_of(arc.to)) links.emplace(part_of(arc.from), part_of(arc.to));
  }
  boost::unordered_flat_map<Pair, double> of_parts;
  std::vector<double> of_groups(parts.size());
  for (UnitId unit = 0; unit < group_of.size(); ++unit) {
    if (group_of[unit] == none) continue;
    of_parts[part_of(unit)] += weights[unit];
    of_groups[group_of[unit]] += weights[unit];
  }
  Cost cost{.links = links.size()};
  for (const auto& [part, weight] : of_parts)
    cost.heaviest = std::max(cost.heaviest, weight * parts[part.first] / of_groups[part.first]);
  return cost;
}

}  // namespace

std::vector<std::uint32_t> divide(const Units& units, std::span<const double> weights,
                                  std::span<const std::uint32_t> group_of,
                                  std::span<const std::uint32_t> parts) {
  Division each = partition_each(weights, units.ties, group_of, parts, units.crowds());
  if (std::ranges::count_if(parts, [](std::uint32_t count) { return count > 1; }) < 2) return each;
  Division dealt = deal_strands(units, weights, group_of, parts);
  const Cost of_each = cost_of(each, units, weights, group_of, parts);
  const Cost of_dealt = cost_of(dealt, units, weights, group_of, parts);
  const bool is_better =
      of_dealt.links < of_each.links && of_dealt.heaviest <= tolerated_excess * of_each.heaviest;
  return is_better ? dealt : each;
}

}  // namespace tw::plan
