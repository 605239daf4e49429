#pragma once

#include <pthread.h>

#include <cstdint>
#include <functional>
#include <future>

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

/// Starts a thread of normal priority, which ends once it has had that much of a processor.
std::future<void> start_probe(Duration work);

/// Decides when a worker may have real-time priority. One that never sleeps needs it most, but would starve
/// everything else on a small machine. So it drops to normal priority only if a normal thread gets no time.
class PriorityGovernor {
 public:
  struct Host {
    std::function<Duration()> idle_time;
    std::function<std::future<void>(Duration)> start_probe;
  };
  struct Verdict {
    bool realtime = true;
    Duration rest{};  // To be taken now.
  };

  explicit PriorityGovernor(Host host = {idle_time, start_probe}) : host_(std::move(host)) {}

  /// Accounts for one round of a real-time thread's loop.
  Verdict account(Duration working, Duration sleeping);
  /// A rest took that much longer than it was to.
  void credit(Duration overslept) { owed_rest_ -= overslept; }

 private:
  void end_window();

  Host host_;
  Duration working_{};
  Duration sleeping_{};
  Duration idle_before_{};
  Duration owed_rest_{};
  std::future<void> probe_;
  int windows_to_verdict_ = 0;
  bool realtime_ = true;
};

}  // namespace tw::os
