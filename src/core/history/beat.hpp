#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw::history {

/// The pace that a federate's tags have shown.
struct Beat {
  Time last = Time::min();
  Duration gap{};
  std::uint8_t even_gaps = 0;

  /// So many equal gaps come from a timer that the shard's spec does not show, such as a client's.
  static constexpr std::uint8_t gaps_that_show_it = 8;

  void add(Time tag) {
    if (tag <= last) return;
    const Duration next = last == Time::min() ? Duration{} : tag - last;
    *this = {tag, next,
             next == gap ? std::min<std::uint8_t>(even_gaps + 1, gaps_that_show_it) : std::uint8_t{}};
  }

  /// Zero if they have shown none.
  [[nodiscard]] Duration period() const { return even_gaps < gaps_that_show_it ? Duration{} : gap; }
};

}  // namespace tw::history
