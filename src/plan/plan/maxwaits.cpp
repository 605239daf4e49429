#include "plan/maxwaits.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/text.hpp"
#include "plan/bearing.hpp"
#include "plan/paths.hpp"

namespace tw::plan {
namespace {

/// The margins that a budget tries in turn, in eighths of a hop: between shards, and inside one.
constexpr std::array<std::pair<int, int>, 7> margin_choices{
    {{4, 4}, {4, 2}, {4, 0}, {3, 0}, {2, 0}, {1, 0}, {0, 0}}};

void check_budgets(const Topology& topology, const Slack& slack, Findings& findings) {
  Paths paths{slack};
  for (const PhaseId phase : tightest_phases(topology, slack)) {
    if (phase == none || slack.latest(phase) >= Duration{}) continue;
    const Path path = paths.from(phase);
    const Budget& budget = topology.federation.budgets[path.budget];
    findings.error("budget", budget.location, [&] {
      return fmt::format("budget '{}' of {} cannot be met: {} takes {}", budget.name, to_text(budget.within),
                         paths.names(path), paths.sum(path));
    });
  }
}

/// The maxwait that the file gives, or `forever` if the federate never uses it.
Duration explicit_timeout(const Topology& topology, FederateId id) {
  const auto& federate = topology.federate(id);
  return federate.auto_maxwait || topology.incoming(id).empty() ? forever : federate.maxwait.initial;
}

void check_against_budget(const Topology& topology, const Slack& slack, FederateId id, Findings& findings) {
  const Duration wait = explicit_timeout(topology, id);
  const PhaseId phase = slack.waiting_phase(id);
  if (wait == forever || wait <= slack.latest(phase) || slack.latest(phase) < Duration{}) return;
  findings.warning("over budget", topology.federate(id).location, [&] {
    return fmt::format(
        "{} has maxwait {}, but budget '{}' leaves it only {}, so each of its timeouts comes too late",
        topology.federate(id).name, to_text(wait), topology.federation.budgets[slack.budget(phase)].name,
        to_text(slack.latest(phase)));
  });
}

void check_cascade(const Precedence& precedence, ConnectionId id, Findings& findings) {
  const Topology& topology = precedence.topology;
  const Connection& wire = topology.connection(id);
  const Duration first = explicit_timeout(topology, wire.from);
  if (first == forever) return;
  const Duration second = std::min(explicit_timeout(topology, wire.to), wire.absent_after);
  // With no event of its own the receiver times nothing out, however late the message is.
  const bool has_events = !topology.federate(wire.to).timers.empty() || topology.incoming(wire.to).size() > 1;
  if (!has_events) return;
  const Duration arrival = later_by(first, precedence.input(id).transit);
  if (arrival <= later_by(second, wire.delay.after)) return;
  findings.warning("cascade", wire.location, [&] {
    return fmt::format(
        "timeouts cascade: when {0} times out after {1}, its output reaches {2} {3} after the tag, but {2} "
        "waits only {4}; use maxwait \"auto\" under a budget, or let {2} wait longer",
        topology.federate(wire.from).name, to_text(first), topology.federate(wire.to).name,
        to_text(arrival - wire.delay.after), to_text(second));
  });
}

/// Lingua Franca adds the two, so those who come from it write a maxwait of zero and expect a wait.
void check_absent_after(const Topology& topology, const Connection& wire, Duration longest_wait,
                        Findings& findings) {
  if (wire.absent_after == forever || wire.absent_after <= longest_wait) return;
  findings.warning("absent_after", wire.location, [&] {
    const auto& receiver = topology.federate(wire.to);
    return fmt::format(
        "the absent_after of {0} has no effect: {1} waits for no input longer than its {2}maxwait of {3}. "
        "The two are not added; give {1} a maxwait of {0} or more, and its other inputs an absent_after of "
        "{3}",
        to_text(wire.absent_after), receiver.name, receiver.auto_maxwait ? "derived " : "",
        to_text(longest_wait));
  });
}

/// For each phase, the earliest that margins may make its latest start.
std::vector<Duration> least_starts(const Precedence& precedence) {
  const Topology& topology = precedence.topology;
  const Slack bare{precedence, Slack::Limits::budgets_and_waits};
  std::vector<Duration> starts(topology.phases());
  for (PhaseId phase = 0; phase < topology.phases(); ++phase) {
    const Duration latest = bare.latest(phase);
    const Duration least = latest - std::max(latest, Duration{}) / 2;
    // An explicit maxwait that fitted must still fit.
    const Duration wait = explicit_timeout(topology, topology.owner(phase));
    starts[phase] = wait <= latest ? std::max(least, wait) : least;
  }
  return starts;
}

}  // namespace

std::vector<PhaseId> tightest_phases(const Topology& topology, const Slack& slack) {
  std::vector<PhaseId> tightest(topology.federation.budgets.size(), none);
  for (PhaseId phase = 0; phase < topology.phases(); ++phase) {
    if (slack.budget(phase) == none) continue;
    PhaseId& best = tightest[slack.budget(phase)];
    if (best == none || slack.latest(phase) < slack.latest(best)) best = phase;
  }
  return tightest;
}

Slack slack_with_margins(const Precedence& precedence) {
  const Topology& topology = precedence.topology;
  const std::vector<Duration> least = least_starts(precedence);
  const Duration eighth = precedence.plan.cluster.hop / 8;
  std::vector<std::size_t> choices(topology.federation.budgets.size());
  while (true) {
    std::vector<Margin> margins;
    for (const std::size_t choice : choices) {
      const auto [hop, local] = margin_choices.at(choice);
      margins.push_back({hop * eighth, local * eighth});
    }
    Slack slack{precedence, Slack::Limits::budgets_and_waits, std::move(margins)};
    std::vector<std::size_t> next = choices;
    for (PhaseId phase = 0; phase < topology.phases(); ++phase) {
      const std::uint32_t budget = slack.budget(phase);
      if (budget != none && slack.latest(phase) < least[phase])
        next[budget] = std::min(choices[budget] + 1, margin_choices.size() - 1);
    }
    if (next == choices) return slack;
    choices = std::move(next);
  }
}

std::vector<Maxwait> derive_maxwaits(const Topology& topology, const Plan& plan,
                                     std::span<const std::uint32_t> ranks, Findings& findings) {
  const Precedence precedence{topology, plan, ranks};
  const Slack budgeted{precedence, Slack::Limits::budgets};
  check_budgets(topology, budgeted, findings);
  report_stretched(precedence, findings);
  for (ConnectionId id = 0; id < topology.federation.connections.size(); ++id)
    check_cascade(precedence, id, findings);

  const Slack slack = slack_with_margins(precedence);
  std::vector<Maxwait> maxwaits;
  for (FederateId id = 0; id < topology.size(); ++id) {
    const auto& federate = topology.federate(id);
    Maxwait& maxwait = maxwaits.emplace_back(federate.maxwait);
    check_against_budget(topology, budgeted, id, findings);
    if (!federate.auto_maxwait) continue;

    const Duration wait = std::max(Duration{}, slack.latest(slack.waiting_phase(id)));
    const bool has_range = maxwait.least != forever;
    maxwait = {wait, std::min(maxwait.least, wait), has_range ? std::max(maxwait.most, wait) : wait};
    if (!has_range) maxwait.leeway = plan.cluster.max_skew;
    if (wait != forever) continue;
    findings.error("auto", federate.location, [&] {
      return fmt::format("{} has maxwait \"auto\", but no budget names it or anything after it",
                         federate.name);
    });
  }
  for (const Connection& wire : topology.federation.connections)
    check_absent_after(topology, wire, maxwaits[wire.to].most, findings);
  return maxwaits;
}

void set_latest_starts(const Topology& topology, std::span<const std::uint32_t> ranks, Plan& plan) {
  const Precedence precedence{topology, plan, ranks};
  const Slack with_margins = slack_with_margins(precedence);
  const Slack waits{precedence, Slack::Limits::all_waits};
  for (FederateId id = 0; id < topology.size(); ++id) {
    const auto [shard, position] = plan.placements[id];
    plan.shards[shard].federates[position].latest_start = std::max(
        Duration{},
        later_by(std::min(with_margins.latest(id), waits.latest(id)), topology.federate(id).delivery));
  }
}

}  // namespace tw::plan
