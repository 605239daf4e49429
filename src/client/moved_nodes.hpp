#pragma once

// A node learns a replacement's address only over a link to it, so a directory may give one that is stale.

#include "client/canvass.hpp"

namespace tw::client {

/// Looks for the nodes whose errands got no answer. It asks those that did answer and share a shard with one,
/// and the seeds that the directory does not list. The hub takes an address once the node has answered there.
/// Returns the nodes that have moved.
std::vector<NodeId> find_moved_nodes(Hub& hub, const std::vector<Errand>& errands, Duration timeout);

/// Calls every node, and looks for those that do not answer.
void call_the_roll(Hub& hub, Duration timeout);

}  // namespace tw::client
