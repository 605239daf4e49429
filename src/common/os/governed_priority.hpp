#pragma once

#include <optional>

#include "os/canary.hpp"
#include "os/governor.hpp"
#include "os/priority.hpp"

namespace tw::os {

/// One thread's real-time priority, and the rests that a Governor orders. Use it on that thread.
class GovernedPriority {
 public:
  GovernedPriority();

  /// Gives the thread a worker's priority. Returns false if that is not permitted.
  bool raise();
  [[nodiscard]] bool was_granted() const { return was_granted_; }

  /// Accounts for one round of the loop, and may rest.
  void account(Duration working, Duration sleeping);
  [[nodiscard]] bool is_host_full() const { return governor_.is_host_full(); }

 private:
  std::optional<Canary> canary_;
  Governor governor_;
  bool was_granted_ = false;
};

}  // namespace tw::os
