#pragma once

#include "order/recorder.hpp"

namespace tw::order {

struct LatestStarts {
  Time of_all = forever;
  Time of_exports = forever;  // Of the work that other shards wait for.
};

/// The latest starts of the most pressing work in the open batch. What is long overdue has no deadline left
/// to save, so it does not count: lateness must not make more entries.
class Urgency {
 public:
  explicit Urgency(const Recorder& clock) : clock_(clock) {}

  void add_step(Time tag, Duration latest_start) { lower(starts_.of_all, later_by(tag, latest_start)); }
  void add_export(Time tag, Duration latest_start) {
    add_step(tag, latest_start);
    lower(starts_.of_exports, later_by(tag, latest_start));
  }
  void clear() { starts_ = {}; }
  [[nodiscard]] LatestStarts starts() const { return starts_; }

 private:
  void lower(Time& least, Time due) const {
    if (due >= clock_.now() - history::hold_tolerance) least = std::min(least, due);
  }

  const Recorder& clock_;
  LatestStarts starts_;
};

}  // namespace tw::order
