#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>

namespace tw {

using Duration = std::chrono::nanoseconds;

/// An instant, counted from the federation's origin.
using Time = std::chrono::nanoseconds;

inline constexpr Duration forever = Duration::max();

/// `time + wait` for a wait of zero or more. It stops at `forever` instead of overflowing.
constexpr Time later_by(Time time, Duration wait) {
  return wait == forever || time > forever - wait ? forever : time + wait;
}

/// The place of an event in logical time. Microsteps order events that share an instant.
struct Tag {
  Time time{};
  std::uint32_t microstep = 0;

  /// Later than every event.
  static constexpr Tag never() { return {forever, 0}; }

  /// The first tag after this one.
  [[nodiscard]] constexpr Tag next() const {
    if (time == forever) return never();
    if (microstep == std::numeric_limits<std::uint32_t>::max()) return {time + Duration{1}, 0};
    return {time, microstep + 1};
  }

  /// The microstep is kept, so that two different tags never collapse into one.
  [[nodiscard]] constexpr Tag after(Duration delay) const {
    const Time delayed = later_by(time, delay);
    return delayed == forever ? never() : Tag{delayed, microstep};
  }

  friend constexpr bool operator==(Tag, Tag) = default;
  friend constexpr bool operator<(Tag a, Tag b) {
    return a.time.count() < b.time.count() || (a.time == b.time && a.microstep < b.microstep);
  }
  friend constexpr bool operator>(Tag a, Tag b) { return b < a; }
  friend constexpr bool operator<=(Tag a, Tag b) { return !(b < a); }
  friend constexpr bool operator>=(Tag a, Tag b) { return !(a < b); }
};

}  // namespace tw
