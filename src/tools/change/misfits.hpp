#pragma once

// Whether the user's files still say what a stored plan does. Each gives the ways in which they do not, in
// words.

#include <span>

#include "model/plan.hpp"

namespace tw::change {

struct Fit {
  std::vector<std::string> misfits;        // All of them.
  std::vector<std::string> fixed_misfits;  // Those that no `apply` can put in force.
  Plan plan;                               // The stored one, with the file's live settings.
  std::vector<Problem> warnings;           // The planner's.
};

/// `federation` was loaded with the stored plan. It is checked and planned again, where it is running, and
/// then compared as for a change. Throws Error if it cannot be planned.
Fit fit_of(Plan stored, Federation federation);

/// Which nodes it has, and in which order, does not count.
std::vector<std::string> misfits(const Cluster& stored, Cluster cluster);
std::vector<std::string> misfits(std::span<const ShardSpec> stored, const abi::Catalog& code);

}  // namespace tw::change
