#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/plan.hpp"

namespace tw::plan {

struct Outcome {
  std::optional<Plan> plan;  // Absent if any problem is more than a warning.
  std::vector<Problem> problems;
};

/// Checks the graph, cuts it into shards, places their copies and derives the `auto` maxwaits.
/// The same arguments always give the same plan.
/// If `homes` are given, by FederateId, each federate stays at its own, unless a pin or `together` forbids
/// it.
Outcome make_plan(const Federation& federation, const Cluster& cluster,
                  std::span<const WorkerAddress> homes = {});

}  // namespace tw::plan
