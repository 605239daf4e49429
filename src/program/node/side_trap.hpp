#pragma once

#include "containment/trap.hpp"
#include "node/surroundings.hpp"

namespace tw::node {

/// For a thread that runs users' code beside the workers, a driver's or a fail-safe's, after its trap has
/// abandoned a call: has the node restart, and returns the place of the failure.
inline std::string heed_side_trap(Overseer& overseer) {
  overseer.memory_suspect({});
  return containment::locate(containment::Trap::take_verdicts().at(0).place);
}

}  // namespace tw::node
