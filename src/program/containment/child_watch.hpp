#pragma once

#include "base/python_hooks.hpp"
#include "containment/appetite.hpp"
#include "containment/memory_gauge.hpp"
#include "tagwarden/time.hpp"

namespace tw::containment {

/// Holds each request that one thread makes of a Python child to the limits of a call. Time that goes to
/// starting a child does not count, and each turn that rebuilds a federate has a limit of its own.
class ChildWatch {
 public:
  /// For the calling thread.
  ChildWatch() : calls_(&child_calls) {}

  /// Call it once in each `tick`. Returns false if the thread is not busy with a child. Nothing is allocated.
  bool look(Duration tick, Duration time_limit, const MemoryGauge& memory);

 private:
  ChildCalls* calls_;
  std::uint64_t request_ = 0;
  Duration cpu_time_{};  // At the last look.
  Duration running_{};
  Duration blocked_{};
  Duration suspended_{};
  std::int64_t looks_ = 0;
  Appetite appetite_;
};

}  // namespace tw::containment
