#pragma once

#include <functional>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::os {

/// Decides when a thread may have real-time priority. That puts it ahead of normal threads, which take calls,
/// run bulk shards, see a stop through, and hold locks that it needs. So it must not starve them.
///
/// Many threads can fill a host though each of them sleeps often, and one that stepped down alone would be
/// starved in its turn. So all judge by the same periods of the host's clock, and step down and return
/// together.
class Governor {
 public:
  struct Host {
    /// How long in all a normal thread has waited for a processor. Each call wakes it again.
    std::function<Duration()> normal_waited;
    /// As `time_kept_waiting`.
    std::function<Duration()> kept_waiting;
    /// As `idle_time`.
    std::function<Duration()> idle_time;
  };
  struct Verdict {
    bool realtime = true;
    Duration rest{};  // To be taken now.
  };

  explicit Governor(Host host) : host_(std::move(host)) {}

  /// Accounts for one round of the thread's loop, which has ended at the monotonic time `now`.
  Verdict account(Duration working, Duration sleeping, Duration now);
  /// A rest took that much longer than it was to.
  void credit(Duration overslept) { owed_rest_ -= overslept; }

 private:
  /// Running totals.
  struct Sums {
    Duration at{};
    Duration sleeping{};
    Duration normal_waited{};
    Duration kept_waiting{};
    Duration idle{};
  };

  void end_period(Duration now);

  Host host_;
  Sums sums_;
  Sums at_period_start_;
  Duration worked_since_look_{};
  Duration owed_rest_{};
  int starved_periods_ = 0;
  bool realtime_ = true;
};

}  // namespace tw::os
