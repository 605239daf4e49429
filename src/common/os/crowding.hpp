#pragma once

#include <functional>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::os {

/// For how long in all the calling thread could have run, but had no processor. Zero if the kernel does not
/// say.
Duration time_kept_waiting();

/// How long the processors that this thread may use have been idle, on average. Each counts in steps of 10
/// ms.
Duration idle_time();

/// Tells whether a thread's host is short of processors for it. Waits beyond a usual share add up to a debt,
/// so one long wait is soon forgotten, and a lasting shortage is not. Use it on that thread.
class Crowding {
 public:
  explicit Crowding(std::function<Duration()> kept_waiting = time_kept_waiting)
      : kept_waiting_(std::move(kept_waiting)) {}

  /// `now` is monotonic.
  bool is_crowded(Duration now);

 private:
  std::function<Duration()> kept_waiting_;
  Duration looked_at_{};
  Duration waited_{};
  Duration debt_{};
};

}  // namespace tw::os
