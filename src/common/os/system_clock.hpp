#pragma once

#include <ctime>

#include "base/clock.hpp"

namespace tw::os {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// Since the Unix epoch.
inline Duration wall_time() { return read_clock(CLOCK_REALTIME); }

/// What rehearsed faults do to the clocks. As with a poor crystal, the steady clock drifts too.
struct Skew {
  Duration step{};
  Time as_of{};
  Duration drifted{};  // By then.
  double drift = 0;    // From then on.
};

/// The machine's clocks, with whatever skew a rehearsed fault adds.
class SystemClock final : public Clock {
 public:
  explicit SystemClock(Duration origin) : origin_(origin) {}

  Time local() override { return unskewed() + skew_.step + drifted(); }
  Duration monotonic() override { return read_clock(CLOCK_MONOTONIC) + drifted(); }
  Duration since_boot() override { return read_clock(CLOCK_BOOTTIME); }
  Duration busy() override { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

  [[nodiscard]] Time unskewed() const { return wall_time() - origin_; }
  [[nodiscard]] bool is_skewed() const { return skew_.step != Duration{}; }
  void set_skew(const Skew& skew) { skew_ = skew; }

 private:
  [[nodiscard]] Duration drifted() const {
    if (skew_.drift == 0) return skew_.drifted;
    return skew_.drifted + std::chrono::round<Duration>(skew_.drift * (unskewed() - skew_.as_of));
  }

  Duration origin_;
  Skew skew_;
};

}  // namespace tw::os
