#pragma once

#include "tagwarden/time.hpp"

namespace tw {

/// A host's clocks, as one thread sees them.
class Clock {
 public:
  virtual ~Clock() = default;
  /// Wall time since the federation's origin. It may step either way.
  virtual Time local() = 0;
  /// Never steps. For retries, heartbeats and elections.
  virtual Duration monotonic() = 0;
  /// The same, but it also counts the time for which the host was suspended.
  virtual Duration since_boot() = 0;
  /// Time this thread has spent running. It tells a frozen host from a busy one.
  virtual Duration busy() = 0;
};

}  // namespace tw
