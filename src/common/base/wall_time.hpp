#pragma once

#include <string>

#include "tagwarden/time.hpp"

namespace tw {

/// Since 1970.
using WallTime = std::chrono::nanoseconds;

/// Both ends belong to it.
struct WallSpan {
  WallTime from{};
  WallTime to = forever;

  [[nodiscard]] bool overlaps(WallSpan other) const { return from <= other.to && other.from <= to; }
  [[nodiscard]] bool contains(WallTime time) const { return overlaps({time, time}); }
  [[nodiscard]] WallSpan widened(Duration by) const { return {from - by, later_by(to, by)}; }
  friend bool operator==(WallSpan, WallSpan) = default;
};

/// "2027-01-08T14:03:05.250000Z".
std::string wall_text(WallTime time);

/// Reads that, "2027-01-08 15:03+01:00", "14:03:05", "10min ago" or "now". Without a zone it is local time,
/// and without a date it is today, or yesterday if that would be over an hour ahead. Throws Error.
WallTime parse_wall_time(const std::string& text, WallTime now);

}  // namespace tw
