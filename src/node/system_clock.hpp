#pragma once

#include <ctime>

#include "base/clock.hpp"

namespace tw::node {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// Since the Unix epoch.
inline Duration wall_time() { return read_clock(CLOCK_REALTIME); }

/// The machine's clocks, with whatever skew a rehearsed fault adds.
class SystemClock final : public Clock {
 public:
  explicit SystemClock(Duration origin) : origin_(origin) {}

  Time local() override { return unskewed() + skew_; }
  Duration monotonic() override { return read_clock(CLOCK_MONOTONIC); }
  Duration busy() override { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

  [[nodiscard]] Time unskewed() const { return wall_time() - origin_; }
  void set_skew(Duration skew) { skew_ = skew; }

 private:
  Duration origin_;
  Duration skew_{};
};

}  // namespace tw::node
