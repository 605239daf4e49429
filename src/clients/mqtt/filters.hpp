#pragma once

// A topic is a filter that matches only itself.

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tw::mqtt {

inline bool has_wildcard(std::string_view filter) { return filter.find_first_of("+#") != std::string::npos; }

/// Whether `wide` matches every topic that `narrow` does.
bool covers(std::string_view wide, std::string_view narrow);
/// Whether some topic matches one of each. Both lists are sorted.
bool overlap(const std::vector<std::string>& some, const std::vector<std::string>& others);
/// Leaves out those that another covers, since a broker may send a copy for each that matches.
std::vector<std::string> without_covered(const std::set<std::string>& filters);

}  // namespace tw::mqtt
