#pragma once

#include <pthread.h>

#include <cstdint>
#include <functional>

#include "tagwarden/time.hpp"

namespace tw::os {

/// A sync thread outranks its worker: it runs for microseconds, and everything waits for it.
enum class Priority : std::uint8_t { normal = 0, worker = 10, sync = 11 };

/// Sets the calling thread's priority; any but `normal` is SCHED_FIFO. False if that is not permitted.
bool set_priority(Priority priority);
/// The same for another thread, which need not have run yet.
bool set_priority(pthread_t thread, Priority priority);

/// Raises the niceness of the calling thread alone.
void make_nicer(int steps);

/// How long the processors that this thread may use have been idle, in all. It moves in steps of 10 ms.
Duration idle_time();

/// Decides when a worker may have real-time priority. One that never sleeps would starve everything else on a
/// small machine, so it drops to normal priority. But there other real-time threads take its processor even
/// while the rest are idle, so it stays down only if they are not.
class PriorityGovernor {
 public:
  explicit PriorityGovernor(std::function<Duration()> idle = idle_time) : idle_time_(std::move(idle)) {}

  /// Accounts for one round of the loop. Returns whether the worker should be real-time from now on.
  bool account(Duration working, Duration sleeping);

 private:
  std::function<Duration()> idle_time_;
  Duration working_{};
  Duration sleeping_{};
  Duration idle_before_{};
  bool realtime_ = true;
  bool just_lowered_ = false;
};

}  // namespace tw::os
