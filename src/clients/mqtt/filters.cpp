#include "mqtt/filters.hpp"

#include <algorithm>
#include <optional>

namespace tw::mqtt {
namespace {

using Level = std::optional<std::string_view>;

/// Nothing once the last has been taken.
Level take_level(Level& rest) {
  if (!rest) return std::nullopt;
  const std::string_view text = *rest;
  const std::size_t slash = text.find('/');
  rest = slash == std::string_view::npos ? Level{} : text.substr(slash + 1);
  return text.substr(0, slash);
}

/// With `either_way`, the wildcards of the second count too.
bool levels_match(Level first, Level second, bool either_way) {
  while (first || second) {
    const Level one = take_level(first);
    const Level other = take_level(second);
    if (one == "#") return true;
    if (other == "#") return either_way;
    if (!one || !other) return false;
    if (one != other && one != "+" && !(either_way && other == "+")) return false;
  }
  return true;
}

bool wildcard_meets(const std::vector<std::string>& some, const std::vector<std::string>& others) {
  return std::ranges::any_of(some, [&](const std::string& one) {
    return has_wildcard(one) && std::ranges::any_of(others, [&](const std::string& other) {
             return levels_match(one, other, true);
           });
  });
}

}  // namespace

bool covers(std::string_view wide, std::string_view narrow) {
  // No leading wildcard matches a broker's own topics.
  if (narrow.starts_with('$') && !wide.starts_with('$')) return false;
  return levels_match(wide, narrow, false);
}

bool overlap(const std::vector<std::string>& some, const std::vector<std::string>& others) {
  const auto is_shared = [&](const std::string& one) { return std::ranges::binary_search(others, one); };
  return std::ranges::any_of(some, is_shared) || wildcard_meets(some, others) || wildcard_meets(others, some);
}

std::vector<std::string> without_covered(const std::set<std::string>& filters) {
  std::vector<std::string> kept(filters.begin(), filters.end());
  for (const std::string& wide : filters) {
    if (has_wildcard(wide))
      std::erase_if(kept, [&](const std::string& narrow) { return narrow != wide && covers(wide, narrow); });
  }
  return kept;
}

}  // namespace tw::mqtt
