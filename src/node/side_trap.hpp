#pragma once

#include "containment/trap.hpp"
#include "node/surroundings.hpp"

namespace tw::node {

/// Traps crashes on a thread that runs users' code beside the workers: a driver's, or the fail-safes'.
class SideTrap {
 public:
  SideTrap(containment::Legacy& legacy, Overseer& overseer) : trap_(legacy), overseer_(overseer) {}

  /// After a call was abandoned on its thread: has the node restart, and returns the place of the failure.
  std::string heed() {
    overseer_.memory_suspect(std::chrono::seconds{1});
    return containment::locate(containment::Trap::take_verdicts().at(0).place);
  }

 private:
  containment::Trap trap_;
  Overseer& overseer_;
};

}  // namespace tw::node
