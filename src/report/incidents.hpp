#pragma once

#include <string>
#include <vector>

#include "report/tally.hpp"

namespace tw::report {

/// Timeouts and tardy messages that are close in time and point to one node.
struct Incident {
  std::string cause;  // "failover", "stalled" or "late sender".
  NodeId node = 0;
  Lateness lateness;
};

/// Groups the lateness in the slices from `first_slice` on. The largest incident comes first.
std::vector<Incident> find_incidents(const Plan& plan, const std::vector<Tally>& tallies, Time first_slice);

}  // namespace tw::report
