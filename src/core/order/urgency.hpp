#pragma once

#include "order/recorder.hpp"

namespace tw::order {

/// The latest start of the most pressing work in the open batch. What is long overdue has no deadline left to
/// save, so it does not count: lateness must not make more entries.
class Urgency {
 public:
  explicit Urgency(const Recorder& clock) : clock_(clock) {}

  void add(Time tag, Duration latest_start) {
    const Time due = later_by(tag, latest_start);
    if (due >= clock_.now() - history::hold_tolerance) due_ = std::min(due_, due);
  }
  void clear() { due_ = forever; }
  [[nodiscard]] Time due() const { return due_; }

 private:
  const Recorder& clock_;
  Time due_ = forever;
};

}  // namespace tw::order
