#include "plan/slack.hpp"

#include <algorithm>
#include <queue>

namespace tw::plan {
namespace {

// A cycle whose delay is shorter than its hops would lower its members' bounds for ever. So a path may not
// come back to a phase, and these two limits keep that check linear on huge cycles.
constexpr std::uint32_t most_visits = 16;
constexpr std::uint32_t longest_lookback = 256;

}  // namespace

Slack::Slack(const Precedence& precedence, Limits limits, std::vector<Margin> margins)
    : precedence_(precedence),
      topology_(precedence.topology),
      limits_(limits),
      margins_(std::move(margins)),
      bounds_(topology_.phases()) {
  const Cluster& cluster = precedence.plan.cluster;
  const std::vector<Budget>& budgets = topology_.federation.budgets;
  margins_.resize(budgets.size());
  for (std::uint32_t budget = 0; budget < budgets.size(); ++budget) {
    const Duration within = margins_[budget].within.value_or(precedence.within(budget));
    if (within == forever) continue;
    const Duration usable =
        within - bounded(cluster.reserve) - bounded(cluster.hop) - bounded(budgets[budget].delivery);
    for (const FederateId id : budgets[budget].federates) {
      const Duration latest = usable - bounded(topology_.federate(id).cost);
      Bound& bound = bounds_[topology_.last_phase(id)];
      if (latest < bound.latest) bound = {.latest = latest, .budget = budget};
    }
  }
  if (!budgets.empty() || limits == Limits::all_waits) propagate();
}

Duration Slack::margin(const Precedence::Input& input, PhaseId receiver) const {
  if (budget(receiver) == none) return {};
  const Margin& margin = margins_[budget(receiver)];
  return bounded(input.crosses_shards ? margin.hop : margin.local);
}

Slack::Bound Slack::through(const Precedence::Input& input, PhaseId receiver) const {
  const bool waited = limits_ != Limits::budgets && input.explicit_wait < latest(receiver);
  const Duration arrival = waited ? input.explicit_wait : latest(receiver);
  if (arrival == forever) return {};
  return {.latest = bounded(arrival + bounded(input.delay) - input.transit - margin(input, receiver)),
          .budget = budget(receiver),
          .next = receiver,
          .wire = input.wire,
          .waited = waited};
}

bool Slack::leads_back(PhaseId from, PhaseId to) const {
  const Components& components = topology_.components();
  for (std::uint32_t step = 0; step < longest_lookback; ++step, from = bounds_[from].next) {
    if (from == none || components.of[from] != components.of[to]) return false;
    if (from == to) return true;
  }
  return false;
}

void Slack::propagate() {
  // One sweep visits each phase once. Only a cycle sends it back to an earlier turn.
  std::priority_queue<std::uint32_t, std::vector<std::uint32_t>, std::greater<>> again;
  std::vector<bool> is_due(topology_.phases(), true);
  std::vector<std::uint8_t> visits(topology_.phases());
  const auto offer = [&](PhaseId phase, const Bound& bound) {
    if (bound.latest >= latest(phase) || visits[phase] == most_visits || leads_back(bound.next, phase))
      return;
    bounds_[phase] = bound;
    if (!is_due[phase]) again.push(precedence_.turn_of(phase));
    is_due[phase] = true;
  };
  const auto visit = [&](std::uint32_t turn) {
    const PhaseId phase = precedence_.phase_at(turn);
    is_due[phase] = false;
    if (latest(phase) == forever && limits_ != Limits::all_waits) return;
    ++visits[phase];
    if (const FederateId id = topology_.owner(phase); id != phase)
      offer(id, {.latest = latest(phase), .budget = budget(phase), .next = phase});
    for (const Precedence::Input& input : precedence_.inputs_at(turn))
      offer(input.sender, through(input, phase));
  };

  for (std::uint32_t turn = 0; turn < topology_.phases(); ++turn) {
    visit(turn);
    while (!again.empty()) {
      const std::uint32_t earlier = again.top();
      again.pop();
      visit(earlier);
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

}  // namespace tw::plan
