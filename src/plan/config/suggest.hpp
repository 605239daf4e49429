#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tw::config {

/// The end of a message about a name that is not in `known`: `; did you mean "lidar"?` if one is close,
/// and otherwise the first few that exist.
std::string suggest(std::string_view wrong, std::span<const std::string> known);

/// The `name` of each item.
template <class Items>
std::vector<std::string> names_of(const Items& items) {
  std::vector<std::string> names;
  names.reserve(items.size());
  for (const auto& item : items) names.push_back(item.name);
  return names;
}

}  // namespace tw::config
