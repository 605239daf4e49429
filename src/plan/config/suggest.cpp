#include "config/suggest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <numeric>

#include "config/limits.hpp"

namespace tw::config {
namespace {

/// Counts insertions, deletions, replacements and swaps of neighbours.
std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> older(b.size() + 1);
  std::vector<std::size_t> old(b.size() + 1);
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (std::size_t i = 1; i <= a.size(); ++i) {
    older.swap(old);
    old.swap(row);
    row[0] = i;
    for (std::size_t j = 1; j <= b.size(); ++j) {
      row[j] = std::min({old[j] + 1, row[j - 1] + 1, old[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      const bool swapped = i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1];
      if (swapped) row[j] = std::min(row[j], older[j - 2] + 1);
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view wrong, std::span<const std::string> known) {
  if (known.empty()) return "; there are none";
  const std::string lower = boost::to_lower_copy(std::string{wrong.substr(0, limits::name_length)});
  const std::string* closest = nullptr;
  std::size_t least = (lower.size() + 2) / 3 + 1;
  for (const std::string& name : known) {
    if (std::max(name.size(), lower.size()) - std::min(name.size(), lower.size()) >= least) continue;
    const std::size_t distance = edit_distance(lower, boost::to_lower_copy(name));
    if (distance >= std::min(least, lower.size())) continue;
    least = distance;
    closest = &name;
  }
  if (closest != nullptr) return fmt::format("; did you mean \"{}\"?", *closest);
  const auto shown = known.first(std::min<std::size_t>(known.size(), 16));
  return fmt::format("; known: {}{}", fmt::join(shown, ", "), shown.size() < known.size() ? ", ..." : "");
}

}  // namespace tw::config
