#pragma once

// What is measured from outside a run, for its report. Times are on the true clock, from the origin.

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/ids.hpp"
#include "model/federation.hpp"
#include "report/absences.hpp"
#include "tagwarden/time.hpp"

namespace tw::report {

/// A node that was paused, killed, wiped or cut off. A fault on all nodes is one of these for each.
struct NodeFault {
  NodeId node = 0;
  Time from{};
  Time until{};  // When it was resumed, restarted or reconnected.
};

/// A federate that was made to run behind its tags.
struct LateFederate {
  FederateId federate = 0;
  Time from{};
  Time until{};
};

struct RunRecord {
  Time started{};                // Timers tick from here: zero in a new federation.
  Time stopped{};                // The stop tag's time, or when the run was cut short.
  bool stop_completed = false;   // Every shard finished the stop, so nothing through its tag may still wait.
  bool ended_as_outage = false;  // No stop took place, so timers catch up in the next run.
  Duration ready_after{};
  double cores = 0;                  // All node processes' CPU time over wall time.
  std::uint64_t peak_rss_bytes = 0;  // The sum of the nodes' peaks.
  std::uint64_t data_bytes = 0;      // These three are shard::Counters, summed over all processes.
  std::uint64_t progress_bytes = 0;
  std::uint64_t copy_bytes = 0;
  std::vector<NodeFault> faults;
  std::vector<LateFederate> late;
  std::filesystem::path releases;  // A folder that holds this run's ReleaseWriter files and nothing else.
  Absences absences;
};

}  // namespace tw::report
