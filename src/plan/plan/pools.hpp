#pragma once

// A pool lives in one shard. The file's reader has already put its members together on one node.

#include "model/plan.hpp"
#include "plan/findings.hpp"

namespace tw::plan {

/// Each pool's members, in source order.
std::vector<std::vector<FederateId>> members_of_pools(const Federation& federation);

/// For a plan that is wired.
void check_pools(const Federation& federation, const Plan& plan, Findings& findings);

}  // namespace tw::plan
