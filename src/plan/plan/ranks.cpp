#include "plan/ranks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>

namespace tw::plan {
namespace {

/// For each vertex, the longest path to its component, counted in components.
std::vector<std::uint32_t> depths(const Components& components, std::vector<Pair> edges) {
  for (auto& [from, to] : edges) {
    from = components.of[from];
    to = components.of[to];
  }
  const Lists successors{components.count, edges};
  std::vector<std::uint32_t> depth(components.count);
  for (std::uint32_t from = components.count; from-- > 0;) {
    for (const std::uint32_t to : successors[from]) {
      if (to != from) depth[to] = std::max(depth[to], depth[from] + 1);
    }
  }
  std::vector<std::uint32_t> by_vertex;
  by_vertex.reserve(components.of.size());
  for (const std::uint32_t component : components.of) by_vertex.push_back(depth[component]);
  return by_vertex;
}

/// The shortest cycle that takes the given edge, which must lie inside a component.
std::string describe_cycle(const Topology& topology, const Lists& successors, const Components& components,
                           Pair edge) {
  const auto [start, next] = edge;
  std::unordered_map<PhaseId, PhaseId> reached_from{{next, start}};
  std::vector<PhaseId> queue{next};
  for (std::size_t head = 0; !reached_from.contains(start); ++head) {
    const PhaseId from = queue[head];
    for (const PhaseId to : successors[from]) {
      if (components.of[to] == components.of[start] && reached_from.emplace(to, from).second)
        queue.push_back(to);
    }
  }
  std::vector<std::string> steps;
  bool through_replies = false;
  for (PhaseId phase = start; steps.size() < 2 || steps.back() != steps.front();
       phase = reached_from[phase]) {
    const bool second = phase >= topology.size();
    through_replies |= second;
    steps.push_back(topology.federate(topology.owner(phase)).name + (second ? " (after its replies)" : ""));
  }
  std::ranges::reverse(steps);
  return fmt::format(
      "zero-delay cycle: {}; {}", path_text(steps),
      through_replies ? "a request cannot depend on a reply at the same tag, so add a microstep or a delay"
                      : "give one of its connections a delay or a microstep, or close it with a reply input");
}

bool report_cycles(const Topology& topology, const std::vector<Pair>& edges, const Components& components,
                   Findings& findings) {
  const Lists successors{topology.phases(), edges};
  std::vector<bool> reported(components.count);
  bool any = false;
  for (const Connection& wire : topology.federation.connections) {
    const Pair edge{topology.sending_phase(wire), topology.receiving_phase(wire)};
    const std::uint32_t component = components.of[edge.first];
    if (!wire.delay.is_zero() || component != components.of[edge.second] || reported[component]) continue;
    reported[component] = any = true;
    findings.error("cycle", wire.location,
                   [&] { return describe_cycle(topology, successors, components, edge); });
  }
  return any;
}

}  // namespace

std::vector<std::uint32_t> rank_phases(const Topology& topology, Findings& findings) {
  std::vector<Pair> edges = topology.phase_edges(false);
  const Components components = strong_components(topology.phases(), edges);
  if (report_cycles(topology, edges, components, findings)) return {};
  const std::vector<std::uint32_t> depth = depths(components, edges);

  // The same graph over whole banks gives the coarse order. Only banks that feed themselves or each other are
  // ordered by their members' own depths.
  const auto bank = [&](PhaseId phase) {
    return 2 * topology.federate(topology.owner(phase)).bank + (phase >= topology.size() ? 1 : 0);
  };
  std::uint32_t banks = 0;
  for (PhaseId phase = 0; phase < topology.phases(); ++phase) banks = std::max(banks, bank(phase) + 1);
  for (auto& [from, to] : edges) {
    from = bank(from);
    to = bank(to);
  }
  const Components groups = strong_components(banks, edges);
  const std::vector<std::uint32_t> bank_depth = depths(groups, edges);
  std::vector<bool> tangled(groups.count);
  for (const auto& [from, to] : edges) {
    if (groups.of[from] == groups.of[to]) tangled[groups.of[from]] = true;
  }
  std::vector<std::uint32_t> first_bank(groups.count);
  for (std::uint32_t each = banks; each-- > 0;) first_bank[groups.of[each]] = each;

  std::vector<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, PhaseId>> order;
  order.reserve(topology.phases());
  for (PhaseId phase = 0; phase < topology.phases(); ++phase) {
    const std::uint32_t group = groups.of[bank(phase)];
    order.emplace_back(bank_depth[bank(phase)], first_bank[group], tangled[group] ? depth[phase] : 0, phase);
  }
  std::ranges::sort(order);
  std::vector<std::uint32_t> ranks(order.size());
  for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[std::get<3>(order[rank])] = rank;
  return ranks;
}

}  // namespace tw::plan
