#pragma once

#include <optional>
#include <vector>

#include "model/plan.hpp"

namespace tw::plan {

struct Outcome {
  std::optional<Plan> plan;  // Absent if any problem is more than a warning.
  std::vector<Problem> problems;
};

/// Checks the graph, cuts it into shards, places their copies and derives the `auto` maxwaits.
/// The same arguments always give the same plan.
Outcome make_plan(const Federation& federation, const Cluster& cluster);

}  // namespace tw::plan
