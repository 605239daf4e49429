#pragma once

#include <optional>
#include <string>
#include <string_view>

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

}  // namespace tw::config
