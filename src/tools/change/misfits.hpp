#pragma once

// Whether the user's files still say what a stored plan does. Each gives the ways in which they do not, in
// words.

#include <span>

#include "model/plan.hpp"

namespace tw::change {

/// `federation` was loaded with the stored plan. It is checked and planned again, where it is running, and
/// then compared as for a change. Throws Error if it cannot be planned.
std::vector<std::string> misfits(const Plan& stored, Federation federation);
std::vector<std::string> misfits(const Cluster& stored, const Cluster& cluster);
std::vector<std::string> misfits(std::span<const ShardSpec> stored, const abi::Catalog& code);

}  // namespace tw::change
