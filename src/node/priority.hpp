#pragma once

#include <cstdint>

#include "tagwarden/time.hpp"

namespace tw::node {

/// A sync thread outranks its worker: it runs for microseconds, and everything waits for it.
enum class Priority : std::uint8_t { normal = 0, worker = 10, sync = 11 };

/// Sets the calling thread's priority; any but `normal` is SCHED_FIFO. False if that is not permitted.
bool set_priority(Priority priority);

/// Decides when a worker may have real-time priority: only while it leaves the processor time to spare.
/// One that never sleeps gains nothing from it, and would starve everything else on a small machine.
class PriorityGovernor {
 public:
  /// Accounts for one round of the loop. Returns whether the worker should be real-time from now on.
  bool account(Duration working, Duration sleeping) {
    working_ += working;
    sleeping_ += sleeping;
    const Duration total = working_ + sleeping_;
    if (total >= window) {
      realtime_ = sleeping_ > total / (realtime_ ? 20 : 10);
      working_ = sleeping_ = {};
    }
    return realtime_;
  }

 private:
  static constexpr Duration window = std::chrono::milliseconds{200};

  Duration working_{};
  Duration sleeping_{};
  bool realtime_ = true;
};

}  // namespace tw::node
