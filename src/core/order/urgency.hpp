#pragma once

#include "order/recorder.hpp"

namespace tw::order {

struct LatestStarts {
  Time of_all = forever;
  Time of_exports = forever;  // Of the work that other shards wait for, less what is left to them.
};

/// The latest starts of the most pressing work in the open batch. What is long overdue has no deadline left
/// to save, so it does not count: lateness must not make more entries.
class Urgency {
 public:
  explicit Urgency(const Recorder& clock) : clock_(clock) {}

  void add_step(Time tag, Duration latest_start) { lower(starts_.of_all, later_by(tag, latest_start)); }
  /// Later shards may each lose a little on a slow disk or line, and a long path has many of them.
  void add_export(Time tag, Duration latest_start, Duration hop) {
    const Time due = later_by(tag, latest_start);
    if (due == forever) return;
    lower(starts_.of_all, due);
    lower(starts_.of_exports, due, std::max(hop, latest_start / 4));
  }
  void clear() { starts_ = {}; }
  [[nodiscard]] LatestStarts starts() const { return starts_; }

 private:
  void lower(Time& least, Time due, Duration reserve = {}) const {
    if (due >= clock_.now() - history::hold_tolerance) least = std::min(least, due - reserve);
  }

  const Recorder& clock_;
  LatestStarts starts_;
};

}  // namespace tw::order
