#pragma once

#include "node/setup.hpp"
#include "node/worker_thread.hpp"

namespace tw::node {

/// Puts news of the nodes in force in a running node, and prepares it for the shards that it may now be
/// given. It waits for the disk, and is for one thread alone. Throws Error, and the earlier list then stays
/// in force.
void take_up(const KnownNodes& known, Setup& setup, Holdings& holdings, containment::Containment& containment,
             std::map<std::uint32_t, WorkerThread>& workers);

}  // namespace tw::node
