#pragma once

#include <thread>
#include <utility>

#include "os/priority.hpp"

namespace tw::os {

/// One thread's priority, which is a worker's for as long as a PriorityGovernor allows. Use it on that
/// thread.
class GovernedPriority {
 public:
  /// Returns false if that is not permitted. Until then the thread is left as it is.
  bool raise() { return is_wanted_ = is_raised_ = set_priority(Priority::worker); }
  [[nodiscard]] bool was_granted() const { return is_wanted_; }

  /// Accounts for one round of the loop.
  void account(Duration working, Duration sleeping) {
    if (!is_wanted_) return;
    const auto [realtime, rest] = governor_.account(working, sleeping);
    if (std::exchange(is_raised_, realtime) != realtime)
      set_priority(realtime ? Priority::worker : Priority::normal);
    if (rest == Duration{}) return;
    const auto end = std::chrono::steady_clock::now() + rest;
    std::this_thread::sleep_for(rest);
    governor_.credit(std::chrono::steady_clock::now() - end);
  }

 private:
  PriorityGovernor governor_;
  bool is_wanted_ = false;
  bool is_raised_ = false;
};

}  // namespace tw::os
