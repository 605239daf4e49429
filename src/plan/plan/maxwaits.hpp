#pragma once

#include "plan/findings.hpp"
#include "plan/slack.hpp"

namespace tw::plan {

/// For each budget, the phase at the start of its tightest path; `none` if other budgets are tighter
/// everywhere.
std::vector<PhaseId> tightest_phases(const Topology& topology, const Slack& slack);

/// The latest starts that become the `auto` maxwaits. A timeout has only the gap to the next maxwait in which
/// to arrive, so each budget spends up to half of its slack on margins.
Slack slack_with_margins(const Precedence& precedence);

/// Each federate's maxwait, with `auto` derived. Reports budgets that cannot be met, `auto` under no budget,
/// and explicit maxwaits that are sure to cascade or to break a budget.
std::vector<Maxwait> derive_maxwaits(const Topology& topology, const Plan& plan,
                                     std::span<const std::uint32_t> ranks, Findings& findings);

/// Sets FederateSpec::latest_start, once the shards are wired.
void set_latest_starts(const Topology& topology, std::span<const std::uint32_t> ranks, Plan& plan);

}  // namespace tw::plan
