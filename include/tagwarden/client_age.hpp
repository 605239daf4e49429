#pragma once

#include <ctime>
#include <optional>

#include "tagwarden/time.hpp"

namespace tw {

/// It never steps, and counts time spent suspended.
inline Duration boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// How old a message is. It knows when that was measured, since the program may be paused before it uses it.
struct Age : Duration {
  Age(Duration age, Duration measured) : Duration(age), as_of(measured) {}
  /// A bare duration is taken to be true whenever it is used.
  template <class Count, class Unit>
  Age(std::chrono::duration<Count, Unit> age) : Duration(age) {}  // NOLINT(google-explicit-constructor)

  /// The age at a later boot time.
  [[nodiscard]] Duration at(Duration boot) const { return later_by(*this, boot - as_of.value_or(boot)); }

  std::optional<Duration> as_of;  // A boot time from just before the measurement.
};

}  // namespace tw
