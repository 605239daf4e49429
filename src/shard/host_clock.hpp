#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"

namespace tw::shard {

/// A worker's clock. It notices when local time moves on while the thread neither runs nor means to sleep:
/// the host was paused or starved, or its clock jumped.
class HostClock {
 public:
  explicit HostClock(Clock& clock)
      : clock_(clock),
        started_(clock.local()),
        monotonic_at_start_(clock.monotonic()),
        read_(started_),
        mark_(read_),
        busy_at_mark_(clock.busy()) {}

  Time local() {
    const Time now = clock_.local();
    if (now - read_ > noticeable || may_sleep_ > Duration{}) [[unlikely]]
      take_stock(now);
    return read_ = now;
  }

  /// The thread is about to sleep for up to that long. Returns the time.
  Time will_sleep(Duration duration) {
    take_stock(read_ = clock_.local());
    may_sleep_ = duration;
    return read_;
  }

  /// All the time that has been lost so far.
  [[nodiscard]] Duration lost() const { return lost_; }
  /// When the worker started. A clock that has been set back since then was ahead at the time.
  [[nodiscard]] Time started() const {
    return std::min(started_, clock_.local() - (clock_.monotonic() - monotonic_at_start_));
  }
  Clock& source() { return clock_; }

 private:
  static constexpr Duration noticeable = std::chrono::milliseconds{1};

  void take_stock(Time now) {
    const Duration busy = clock_.busy();
    const Duration lost = now - mark_ - (busy - busy_at_mark_) - may_sleep_;
    if (lost > noticeable) lost_ += lost;
    mark_ = now;
    busy_at_mark_ = busy;
    may_sleep_ = {};
  }

  Clock& clock_;
  Time started_;
  Duration monotonic_at_start_;
  Time read_;
  Time mark_;
  Duration busy_at_mark_;
  Duration may_sleep_{};
  Duration lost_{};
};

}  // namespace tw::shard
