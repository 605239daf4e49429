#include "plan/bearing.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "plan/maxwaits.hpp"
#include "plan/paths.hpp"

namespace tw::plan {
namespace {

struct Tightest {
  Duration slack{};
  std::int64_t commits = 1;
};

/// The budget's tightest path if hops took that long, whatever the other budgets ask.
Tightest tightest_with(const Precedence& precedence, std::uint32_t budget, Duration hop) {
  const std::vector<Budget>& budgets = precedence.topology.federation.budgets;
  const Duration longer = hop - bounded(precedence.plan.cluster.hop);
  std::vector<Margin> margins(budgets.size(), {.within = forever});
  margins[budget] = {.hop = longer, .within = bounded(budgets[budget].within) - longer};
  const Slack slack{precedence, Slack::Limits::budgets, std::move(margins)};
  const PhaseId phase = tightest_phases(precedence.topology, slack)[budget];
  if (phase == none) return {};
  return {slack.latest(phase), Paths{slack}.from(phase).hops + 1};
}

}  // namespace

Duration longest_hop(const Precedence& precedence, std::uint32_t budget) {
  // Each round takes the hop that just fits the tightest path. The next such path has fewer commits.
  for (Duration hop = bounded(precedence.topology.federation.budgets[budget].within); hop > Duration{};) {
    const auto [slack, commits] = tightest_with(precedence, budget, hop);
    if (slack >= Duration{}) return std::chrono::floor<std::chrono::microseconds>(hop);
    hop -= (Duration{commits - 1} - slack) / commits;
  }
  return {};
}

std::vector<Duration> stretch_budgets(const Precedence& precedence) {
  const std::vector<Budget>& budgets = precedence.topology.federation.budgets;
  const Duration hop = bounded(precedence.plan.cluster.hop);
  const Duration usual_hop = Cluster{}.hop;
  std::vector<Duration> withins;
  for (std::uint32_t budget = 0; budget < budgets.size(); ++budget) {
    Duration& within = withins.emplace_back(bounded(budgets[budget].within));
    if (hop <= usual_hop) continue;
    const Duration slack = tightest_with(precedence, budget, hop).slack;
    if (slack >= Duration{}) continue;
    const Duration usual_slack = tightest_with(precedence, budget, usual_hop).slack;
    if (usual_slack >= Duration{}) within += usual_slack - slack;
  }
  return withins;
}

void report_stretched(const Precedence& precedence, Findings& findings) {
  const std::vector<Budget>& budgets = precedence.topology.federation.budgets;
  for (std::uint32_t index = 0; index < budgets.size(); ++index) {
    const Budget& budget = budgets[index];
    if (precedence.within(index) <= budget.within) continue;
    findings.warning("slow hop", budget.location, [&] {
      return fmt::format(
          "budget '{}' of {} bears hops of {}, not the cluster's {}, so expect it to be missed. Its "
          "federates wait as if it were {}",
          budget.name, to_text(budget.within), to_text(longest_hop(precedence, index)),
          to_text(precedence.plan.cluster.hop), to_text(precedence.within(index)));
    });
  }
}

}  // namespace tw::plan
