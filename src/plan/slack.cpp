#include "plan/slack.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <queue>
#include <tuple>

#include "base/text.hpp"
#include "plan/findings.hpp"

namespace tw::plan {
namespace {

// A cycle whose delay is shorter than its hops would lower its members' bounds for ever. So a path may not
// come back to a phase, and these two limits keep that check linear on huge cycles.
constexpr std::uint32_t most_visits = 16;
constexpr std::uint32_t longest_lookback = 256;

// Far past any real wait, and far from overflow.
constexpr Duration far = std::chrono::hours{24 * 365 * 10};

Duration bounded(Duration duration) { return std::clamp(duration, -far, far); }

bool crosses_shards(const Plan& plan, const Connection& wire) {
  return plan.placements[wire.from].shard != plan.placements[wire.to].shard;
}

}  // namespace

Duration transit(const Topology& topology, const Plan& plan, const Connection& wire) {
  return bounded(topology.federate(wire.from).cost) +
         (crosses_shards(plan, wire) ? bounded(plan.cluster.hop) : Duration{});
}

Slack::Slack(const Topology& topology, const Plan& plan, std::span<const std::uint32_t> ranks, Limits limits,
             std::vector<Margin> margins)
    : topology_(topology),
      plan_(plan),
      limits_(limits),
      margins_(std::move(margins)),
      bounds_(topology.phases()) {
  const std::vector<Budget>& budgets = topology.federation.budgets;
  margins_.resize(budgets.size());
  for (std::uint32_t budget = 0; budget < budgets.size(); ++budget) {
    const Duration usable =
        bounded(budgets[budget].within) - bounded(plan.cluster.reserve) - bounded(plan.cluster.hop);
    for (const FederateId id : budgets[budget].federates) {
      const Duration latest = usable - bounded(topology.federate(id).cost);
      Bound& bound = bounds_[topology.last_phase(id)];
      if (latest < bound.latest) bound = {.latest = latest, .budget = budget};
    }
  }
  if (!budgets.empty()) propagate(ranks);
}

Duration Slack::explicit_wait(const Connection& wire) const {
  const auto& receiver = topology_.federate(wire.to);
  return std::min(wire.absent_after, receiver.auto_maxwait ? forever : receiver.maxwait.initial);
}

Duration Slack::margin(const Connection& wire) const {
  const Margin& margin = margins_[budget(topology_.receiving_phase(wire))];
  return bounded(crosses_shards(plan_, wire) ? margin.hop : margin.local);
}

Slack::Bound Slack::through(ConnectionId id) const {
  const Connection& wire = topology_.connection(id);
  const PhaseId receiver = topology_.receiving_phase(wire);
  const bool waited = limits_ == Limits::budgets_and_waits && explicit_wait(wire) < latest(receiver);
  const Duration arrival = waited ? explicit_wait(wire) : latest(receiver);
  return {
      .latest = bounded(arrival + bounded(wire.delay.after) - transit(topology_, plan_, wire) - margin(wire)),
      .budget = budget(receiver),
      .next = receiver,
      .wire = id,
      .waited = waited};
}

bool Slack::leads_back(PhaseId from, PhaseId to, const Components& components) const {
  for (std::uint32_t step = 0; step < longest_lookback; ++step, from = bounds_[from].next) {
    if (from == none || components.of[from] != components.of[to]) return false;
    if (from == to) return true;
  }
  return false;
}

void Slack::propagate(std::span<const std::uint32_t> ranks) {
  // Successors go first, so outside cycles each phase is visited once.
  const Components& components = topology_.components();
  using Turn = std::tuple<std::uint32_t, std::uint32_t, PhaseId>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> pending;
  std::vector<bool> is_pending(topology_.phases());
  std::vector<std::uint32_t> visits(topology_.phases());
  const auto schedule = [&](PhaseId phase) {
    if (!is_pending[phase]) pending.emplace(components.of[phase], ~ranks[phase], phase);
    is_pending[phase] = true;
  };
  const auto offer = [&](PhaseId phase, const Bound& bound) {
    if (bound.latest >= latest(phase) || visits[phase] == most_visits) return;
    if (leads_back(bound.next, phase, components)) return;
    bounds_[phase] = bound;
    schedule(phase);
  };

  for (PhaseId phase = 0; phase < topology_.phases(); ++phase) {
    if (latest(phase) != forever) schedule(phase);
  }
  while (!pending.empty()) {
    const PhaseId phase = std::get<2>(pending.top());
    pending.pop();
    is_pending[phase] = false;
    const FederateId id = topology_.owner(phase);
    ++visits[phase];
    if (phase != id) offer(id, {.latest = latest(phase), .budget = budget(phase), .next = phase});
    for (const ConnectionId incoming : topology_.incoming(id)) {
      const Connection& wire = topology_.connection(incoming);
      if (topology_.receiving_phase(wire) == phase) offer(topology_.sending_phase(wire), through(incoming));
    }
  }
}

PhaseId Slack::waiting_phase(FederateId id) const {
  const bool first_waits = std::ranges::any_of(topology_.incoming(id), [&](ConnectionId wire) {
    return topology_.receiving_phase(topology_.connection(wire)) == id;
  });
  const PhaseId last = topology_.last_phase(id);
  return first_waits || latest(last) == forever ? id : last;
}

Slack::Path Slack::path(PhaseId phase) const {
  Path path{.federates = {topology_.owner(phase)}};
  for (std::size_t step = 0; bounds_[phase].next != none && step < bounds_.size(); ++step) {
    const Bound& bound = bounds_[phase];
    phase = bound.next;
    if (bound.wire == none) continue;
    const Connection& wire = topology_.connection(bound.wire);
    path.federates.push_back(wire.to);
    path.hops += crosses_shards(plan_, wire) ? 1 : 0;
    path.costs = later_by(path.costs, topology_.federate(wire.from).cost);
    path.margins = later_by(path.margins, margin(wire));
    path.delays = later_by(path.delays, wire.delay.after);
    if (bound.waited) {
      path.limit = explicit_wait(wire);
      return path;
    }
  }
  path.costs = later_by(path.costs, topology_.federate(topology_.owner(phase)).cost);
  path.budget = budget(phase);
  path.limit = topology_.federation.budgets[path.budget].within;
  return path;
}

std::string Slack::names(const Path& path) const {
  std::vector<std::string> steps;
  steps.reserve(path.federates.size());
  for (const FederateId id : path.federates) steps.push_back(topology_.federate(id).name);
  return path_text(steps);
}

std::string Slack::sum(const Path& path) const {
  const Cluster& cluster = plan_.cluster;
  Duration total = bounded(path.costs) + bounded(path.margins) - bounded(path.delays);
  for (std::uint32_t hop = 0; hop < path.hops; ++hop) total = bounded(total + bounded(cluster.hop));
  std::string text =
      fmt::format("{} hop{} of {}", path.hops, path.hops == 1 ? "" : "s", to_text(cluster.hop));
  if (path.margins != Duration{}) text += fmt::format(" + margins {}", to_text(path.margins));
  if (path.costs != Duration{}) text += fmt::format(" + costs {}", to_text(path.costs));
  if (path.budget != none) {
    total += bounded(cluster.hop) + bounded(cluster.reserve);
    text += fmt::format(" + final commit {} + reserve {}", to_text(cluster.hop), to_text(cluster.reserve));
  }
  if (path.delays != Duration{}) text += fmt::format(" - delays {}", to_text(path.delays));
  return fmt::format("{} = {}", text, to_text(total));
}

}  // namespace tw::plan
