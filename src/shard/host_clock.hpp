#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"
#include "skew/clock_watch.hpp"

namespace tw::shard {

/// A worker's clock. It notices when local time moves on while the thread neither runs nor means to sleep:
/// the host was paused or starved, or its clock jumped.
class HostClock {
 public:
  HostClock(Clock& clock, WorkerAddress self)
      : clock_(clock),
        started_(clock.local()),
        monotonic_at_start_(clock.monotonic()),
        read_(started_),
        mark_(read_),
        busy_at_mark_(clock.busy()),
        watch_(self, clock.monotonic(), clock.local()) {}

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
    wound_watch().will_sleep(duration);
    return read_;
  }

  /// All the time that has been lost so far.
  [[nodiscard]] Duration lost() const { return lost_; }
  /// When the worker started. A clock that has been set back since then was ahead at the time.
  [[nodiscard]] Time started() const {
    return std::min(started_, clock_.local() - (clock_.monotonic() - monotonic_at_start_));
  }
  Clock& source() { return clock_; }

  [[nodiscard]] const skew::ClockWatch& watch() const { return watch_; }
  /// The same, once it has been told the time.
  skew::ClockWatch& wound_watch() {
    const Duration before = clock_.monotonic();
    const Time local = clock_.local();
    const Duration after = clock_.monotonic();
    watch_.set_time(after);
    // If the thread was interrupted between the readings, their difference means nothing.
    if (after - before < simultaneous) watch_.set_setting(local - after);
    return watch_;
  }

 private:
  static constexpr Duration noticeable = std::chrono::milliseconds{1};
  static constexpr Duration simultaneous = std::chrono::microseconds{10};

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
  skew::ClockWatch watch_;
};

}  // namespace tw::shard
