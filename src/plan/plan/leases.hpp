#pragma once

#include "model/plan.hpp"

namespace tw::plan {

/// Lets shards with deadlines release work before it is on disk, where a power loss could not then leave them
/// waiting for something that may never come back.
void allow_leases(Plan& plan);

}  // namespace tw::plan
