#include "plan/paths.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "plan/findings.hpp"

namespace tw::plan {

Path Paths::from(PhaseId start) {
  // Until its successors are known, each phase counts as an end. That also ends a path that bites its tail.
  std::vector<PhaseId> unknown;
  for (PhaseId phase = start; phase != none && known_.try_emplace(phase, ending_at(phase)).second;) {
    const Slack::Bound& bound = slack_.bound(phase);
    if (bound.next != none) unknown.push_back(phase);
    phase = bound.waited ? none : bound.next;
  }
  for (; !unknown.empty(); unknown.pop_back()) {
    const Slack::Bound& bound = slack_.bound(unknown.back());
    const Path rest = bound.waited ? Path{.closing = bound.next, .last = topology_.owner(bound.next)}
                                   : known_.at(bound.next);
    known_.at(unknown.back()) = extend(unknown.back(), rest);
  }
  return known_.at(start);
}

Path Paths::ending_at(PhaseId phase) const {
  const FederateId id = topology_.owner(phase);
  const std::uint32_t budget = slack_.budget(phase);
  return {.first = phase,
          .closing = phase,
          .last = id,
          .budget = budget,
          .limit = slack_.precedence().within(budget),
          .costs = topology_.federate(id).cost};
}

Path Paths::extend(PhaseId phase, Path path) const {
  const Slack::Bound& bound = slack_.bound(phase);
  path.first = phase;
  if (bound.wire == none) return path;
  const Precedence::Input input = slack_.precedence().input(bound.wire);
  if (++path.federates <= steps_shown_at_each_end) path.closing = phase;
  if (bound.waited) path.limit = input.explicit_wait;
  if (input.crosses_shards) {
    ++path.hops;
    path.crossings = later_by(path.crossings, slack_.precedence().plan.cluster.hop);
  }
  path.costs = later_by(path.costs, topology_.federate(topology_.owner(phase)).cost);
  path.way_in = bounded(topology_.federate(topology_.owner(phase)).delivery);
  path.margins = bounded(path.margins + slack_.margin(input, bound.next));  // A margin may be negative.
  path.delays = later_by(path.delays, input.delay);
  return path;
}

std::vector<std::string> Paths::names_from(PhaseId phase, std::size_t count) const {
  std::vector<std::string> names{topology_.federate(topology_.owner(phase)).name};
  while (names.size() < count) {
    const Slack::Bound& bound = slack_.bound(phase);
    phase = bound.next;
    if (bound.wire != none) names.push_back(topology_.federate(topology_.owner(phase)).name);
  }
  return names;
}

std::string Paths::names(const Path& path) const {
  if (path.federates <= most_steps_shown) return path_text(names_from(path.first, path.federates));
  return path_text(names_from(path.first, steps_shown_at_each_end),
                   path.federates - 2 * steps_shown_at_each_end,
                   names_from(path.closing, steps_shown_at_each_end));
}

std::string Paths::sum(const Path& path) const {
  const Cluster& cluster = slack_.precedence().plan.cluster;
  Duration total = path.way_in + bounded(path.costs) + bounded(path.margins) + bounded(path.crossings) -
                   bounded(path.delays);
  std::string text =
      fmt::format("{} hop{} of {}", path.hops, path.hops == 1 ? "" : "s", to_text(cluster.hop));
  if (path.margins != Duration{}) text += fmt::format(" + margins {}", to_text(path.margins));
  if (path.costs != Duration{}) text += fmt::format(" + costs {}", to_text(path.costs));
  if (path.way_in != Duration{}) text += fmt::format(" + delivery to the port {}", to_text(path.way_in));
  if (path.budget != none) {
    total += bounded(cluster.hop) + bounded(cluster.reserve);
    text += fmt::format(" + final commit {} + reserve {}", to_text(cluster.hop), to_text(cluster.reserve));
    const Duration delivery = topology_.federation.budgets[path.budget].delivery;
    total += bounded(delivery);
    if (delivery != Duration{}) text += fmt::format(" + delivery {}", to_text(delivery));
  }
  if (path.delays != Duration{}) text += fmt::format(" - delays {}", to_text(path.delays));
  return fmt::format("{} = {}", text, to_text(total));
}

}  // namespace tw::plan
