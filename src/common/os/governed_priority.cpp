#include "os/governed_priority.hpp"

#include <system_error>

#include "os/crowding.hpp"
#include "os/system_clock.hpp"

namespace tw::os {

GovernedPriority::GovernedPriority()
    : governor_({[this] { return canary_ ? canary_->waited() : read_clock(CLOCK_MONOTONIC); },
                 time_kept_waiting, idle_time}) {}

bool GovernedPriority::raise() {
  was_granted_ = set_priority(Priority::worker);
  try {
    if (was_granted_ && !canary_) canary_.emplace();
  } catch (const std::system_error&) {
    return true;  // A host with no thread to spare counts as starved.
  }
  return was_granted_;
}

void GovernedPriority::account(Duration working, Duration sleeping) {
  if (!was_granted_) return;
  const Duration rest = governor_.account(working, sleeping, read_clock(CLOCK_MONOTONIC));
  if (rest == Duration{}) return;
  const auto end = std::chrono::steady_clock::now() + rest;
  std::this_thread::sleep_for(rest);
  governor_.credit(std::chrono::steady_clock::now() - end);
}

}  // namespace tw::os
