#pragma once

#include "node/node.hpp"

namespace tw::node {

/// Sees through a change that the node has stopped for, if there is one. Returns whether there was; the
/// process may then have loaded other code, and must not run the node. After an Error, or a crash, the next
/// start goes on with it.
bool finish_pending_change(const Options& options);

}  // namespace tw::node
