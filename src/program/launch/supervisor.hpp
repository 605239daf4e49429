#pragma once

#include "client/stop.hpp"
#include "launch/local_cluster.hpp"
#include "report/run_record.hpp"

namespace tw::launch {

struct Outcome {
  bool got_ready = false;
  bool ended_for_change = false;  // Of `apply --stop`, so the nodes are to start again.
  Time change_stop{};
  std::vector<std::string> failures;       // Such as nodes that ended badly of their own accord.
  std::optional<client::StopResult> stop;  // Absent if the nodes all ended without one.
  report::RunRecord record;
};

/// Starts the nodes, does to them what the faults say, stops the federation when the time is up or a signal
/// comes, and returns once they have all exited. `launched` is when the command began, since the epoch.
Outcome supervise(const LocalCluster& cluster, const Options& options, FileApplier& applier,
                  Duration launched);

}  // namespace tw::launch
