#pragma once

// Patterns that name federates: "ledger", "lidar" (the whole bank), "lidar[7]", "lidar[0..299]" (both ends
// included), "lidar[300..]", "yard[11.. by 12]", "lidar[1, 5, 8..9]", or "*" for all. A bank with keys takes
// those in place of indices.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/federation.hpp"

namespace tw::config {

/// The federates that `pattern` names, in its order. Throws Error, with a suggestion for a misspelt name.
std::vector<FederateId> select(const Federation& federation, std::string_view pattern);

/// The same over federates' names alone, such as those of a stored plan. Returns positions in `names`,
/// which may be in any order.
std::vector<std::uint32_t> select(std::span<const std::string> names, std::string_view pattern);

/// A flag for each of the names.
std::vector<bool> select_any(std::span<const std::string> names, const std::vector<std::string>& patterns);

/// The members that the text between a pattern's brackets names, in a bank of `size`. Throws Error.
std::vector<std::uint32_t> select_members(std::string_view ranges, std::string_view bank, std::uint32_t size);

}  // namespace tw::config
