#pragma once

// Tells nodes to exit, and finds out whether they have.

#include <set>

#include "client/canvass.hpp"

namespace tw::client {

/// How long a node has to answer.
inline constexpr Duration exit_wait = std::chrono::seconds{2};

/// Each call is an Exit. If it `awaits` their end, it returns the nodes that may still be running.
/// Those that were `running` have answered during the stop.
std::set<NodeId> call_to_exit(Hub& hub, std::vector<Errand> calls, const std::set<NodeId>& running,
                              bool awaits);

}  // namespace tw::client
