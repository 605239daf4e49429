#pragma once

// The one comparison of plans: `change` lists what it finds, and a start refuses it.

#include <string>
#include <vector>

#include "change/lineage.hpp"
#include "change/review.hpp"

namespace tw::change {

/// A start goes on with the stored name and the stored derived maxwaits, so it is not told of those.
enum class Purpose : std::uint8_t { change, start };

/// Addresses, time limits and the planner's own choices do not count, except for where it puts federates.
std::vector<Edit> compare(const Lineage& lineage, Purpose purpose);
std::vector<Edit> compare(const Cluster& before, const Cluster& after);
std::vector<Edit> compare(const abi::TypeInfo& before, const abi::TypeInfo& after);
/// Of the ports of a type with that name.
std::vector<Edit> compare(const std::string& type, const Facts& before, const Facts& after);

}  // namespace tw::change
