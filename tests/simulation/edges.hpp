#pragma once

#include "model/plan.hpp"

namespace tw::simulation {

/// Whether a federate with a deadline can time out an input that is held back, directly or through federates
/// that wait without limit, by a sender that may stay away: a client that tags its own messages, or a shard
/// that one machine can keep from running.
bool has_edge(const Plan& plan);

}  // namespace tw::simulation
