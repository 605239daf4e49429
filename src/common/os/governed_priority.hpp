#pragma once

#include <optional>

#include "os/canary.hpp"
#include "os/governor.hpp"
#include "os/priority.hpp"

namespace tw::os {

/// One thread's priority, which is a worker's for as long as a Governor allows. Use it on that thread.
class GovernedPriority {
 public:
  GovernedPriority();

  /// Gives the thread a worker's priority. Returns false if that is not permitted.
  bool raise();
  [[nodiscard]] bool was_granted() const { return was_granted_; }

  /// Accounts for one round of the loop, and may rest.
  void account(Duration working, Duration sleeping);
  /// Whether it has had to step down.
  [[nodiscard]] bool is_host_full() const { return was_granted_ && !is_raised_; }

 private:
  std::optional<Canary> canary_;
  Governor governor_;
  bool was_granted_ = false;
  bool is_raised_ = false;
};

}  // namespace tw::os
