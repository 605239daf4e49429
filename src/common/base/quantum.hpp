#pragma once

#include "base/clock.hpp"

namespace tw {

/// The time that a job may run before it gives the thread back. A job always does one small piece of work
/// before it asks, so that it gets on however short this is.
class Quantum {
 public:
  Quantum(Clock& clock, Duration length) : clock_(clock), end_(clock.monotonic() + length) {}

  [[nodiscard]] bool is_over() const { return clock_.monotonic() >= end_; }
  [[nodiscard]] Duration left() const { return end_ - clock_.monotonic(); }

 private:
  Clock& clock_;
  Duration end_;
};

}  // namespace tw
