#include "plan/separation.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/container/flat_map.hpp>

namespace tw::plan {
namespace {

/// How many of each group's units have settled on each node.
class Seats {
 public:
  Seats(const Lists& members, std::uint32_t nodes)
      : members_(members), nodes_(nodes), taken_(members.size()) {}

  /// One of the unit's groups that has no room left on the node, or `none`.
  [[nodiscard]] std::uint32_t full_group(const Unit& unit, NodeId node) const {
    for (const std::uint32_t group : unit.apart) {
      const auto taken = taken_[group].find(node);
      if (taken != taken_[group].end() && taken->second * nodes_ >= members_[group].size()) return group;
    }
    return none;
  }

  /// The first node with room from `home` on, or `home` if there is none.
  [[nodiscard]] NodeId next_free(const Unit& unit, NodeId home) const {
    for (std::uint32_t step = 0; step < nodes_; ++step) {
      const NodeId node = (home + step) % nodes_;
      if (full_group(unit, node) == none) return node;
    }
    return home;
  }

  void take(const Unit& unit, NodeId node) {
    for (const std::uint32_t group : unit.apart) ++taken_[group][node];
  }

 private:
  const Lists& members_;
  std::uint32_t nodes_;
  std::vector<boost::container::flat_map<NodeId, std::size_t>> taken_;
};

/// Pinned units first, then breadth first through the groups: in that order two nodes are enough for any
/// chain or tree of pairs.
std::vector<UnitId> settling_order(const Units& units, const Lists& members,
                                   std::span<const double> attachment) {
  std::vector<UnitId> order;
  std::vector<UnitId> starts;
  std::vector<bool> queued(units.all.size());
  const auto enqueue = [&](UnitId unit) {
    if (!queued[unit]) order.push_back(unit);
    queued[unit] = true;
  };
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    if (units.all[unit].apart.empty()) continue;
    starts.push_back(unit);
    if (units.all[unit].pin != none) enqueue(unit);
  }
  std::ranges::stable_sort(starts, std::greater{}, [&](UnitId unit) { return attachment[unit]; });

  std::vector<bool> opened(members.size());
  auto start = starts.begin();
  for (std::size_t head = 0; head < starts.size(); ++head) {
    while (head == order.size()) enqueue(*start++);
    for (const std::uint32_t group : units.all[order[head]].apart) {
      if (!opened[group]) std::ranges::for_each(members[group], enqueue);
      opened[group] = true;
    }
  }
  return order;
}

}  // namespace

std::vector<Crowded> separate(const Units& units, std::size_t groups, std::span<const double> attachment,
                              std::uint32_t nodes, std::vector<NodeId>& node_of) {
  std::vector<Pair> memberships;
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    for (const std::uint32_t group : units.all[unit].apart) memberships.emplace_back(group, unit);
  }
  const Lists members{groups, memberships};
  Seats seats{members, nodes};
  std::vector<Crowded> crowded;
  for (const UnitId id : settling_order(units, members, attachment)) {
    const Unit& unit = units.all[id];
    if (unit.pin == none) node_of[id] = seats.next_free(unit, node_of[id]);
    if (const std::uint32_t full = seats.full_group(unit, node_of[id]); full != none)
      crowded.push_back({id, full});
    seats.take(unit, node_of[id]);
  }
  return crowded;
}

void report(const Federation& federation, const Units& units, std::span<const Crowded> crowded,
            Findings& findings) {
  for (const Crowded& each : crowded) {
    const Grouping& group = federation.apart[each.group];
    findings.warning("apart", group.location, [&] {
      const auto member =
          std::ranges::find(group.federates, each.unit, [&](FederateId id) { return units.of[id]; });
      return fmt::format("{} shares a node with a federate that it should be apart from: {}",
                         federation.federates[*member].name,
                         units.all[each.unit].pin == none ? "no other node has room under its groups"
                                                          : "both are pinned there");
    });
  }
}

}  // namespace tw::plan
