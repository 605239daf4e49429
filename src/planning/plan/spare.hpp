#pragma once

#include "plan/slack.hpp"

namespace tw::plan {

/// Sets each shard's `spare`. It is the same wherever it is not zero, so that those shards flush together.
/// Also sets the `grace` of each federate with a derived maxwait. `slack` has no margins.
void share_spare_time(const Slack& slack, Plan& plan);

}  // namespace tw::plan
