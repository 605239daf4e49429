#pragma once

#include <cstdint>
#include <vector>

#include "model/timing.hpp"

namespace tw::plan {

/// The tags at which something happens, as far as a plan can know them.
struct Beat {
  double rate = 0;     // Distinct tags a second.
  double fastest = 0;  // The rate of the fastest timer or ingress port behind it.
  Duration period{};   // Every tag is a whole number of these after `phase`. Zero: no such grid is known.
  Duration phase{};
  std::uint64_t id = 0;  // Beats with the same tags have the same.

  static Beat of(const TimerSpec& timer);
  /// As many tags, at times that have nothing to do with any other beat's. `owner` tells such beats apart.
  [[nodiscard]] Beat unrelated(std::uint64_t owner) const;
  /// Some of its tags, or unrelated ones if it has too few.
  [[nodiscard]] Beat with_rate(double wanted, std::uint64_t owner) const;
  [[nodiscard]] Beat after(Duration delay) const;
};

/// The tags that are in any of the beats, which it reorders.
Beat merge(std::vector<Beat>& beats);

}  // namespace tw::plan
