#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tw::config {

/// "lidar", or "lidar[SUBSCRIPT]".
struct Pattern {
  std::string name;
  std::optional<std::string> subscript;

  /// Throws Error.
  static Pattern parse(std::string_view text);

  /// Whether the subscript names a column rather than giving indices.
  [[nodiscard]] bool by_column() const;
};

/// "lidar[0..9].scan", or "lidar[0..9]" with the port left out.
struct PortPattern {
  Pattern federates;
  std::optional<Pattern> port;

  /// Throws Error.
  static PortPattern parse(std::string_view text);
};

/// The parts between a subscript's commas.
std::vector<std::string> items_of(std::string_view subscript);

/// "guard[1, 5..9].brake" as "guard[1].brake" and "guard[5..9].brake". It checks nothing.
std::vector<std::string> one_for_each_item(const std::string& pattern);

}  // namespace tw::config
