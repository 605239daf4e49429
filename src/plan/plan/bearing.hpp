#pragma once

// How slow a commit each budget bears, with the federates where the plan has put them.

#include "plan/findings.hpp"
#include "plan/precedence.hpp"

namespace tw::plan {

/// An only copy syncs twice, and a disk may make a sync wait for one that is under way.
inline constexpr int syncs_in_a_hop = 2;

/// The longest `hop` with which every path of the budget fits. Zero if none does.
Duration longest_hop(const Precedence& precedence, std::uint32_t budget);

/// By budget, the time that the maxwaits are to allow for. That is its own, unless it fits with the usual
/// `hop` but not with the cluster's longer one. Then it is stretched until it has the slack that it would
/// have had. Otherwise it would leave no wait at all to the federates that it shares with other budgets.
std::vector<Duration> stretch_budgets(const Precedence& precedence);

/// Warns of each budget that is stretched.
void report_stretched(const Precedence& precedence, Findings& findings);

}  // namespace tw::plan
