#pragma once

#include <vector>

#include "report/spans.hpp"

namespace tw::report {

/// Instants, mostly in ascending order. Evenly spaced ones take no room.
struct Trail {
  struct Run {
    Time first{};
    Duration step{};
    std::int64_t more = 0;

    [[nodiscard]] Time last() const { return first + more * step; }
  };

  std::vector<Run> runs;

  void add(Time time) {
    if (runs.empty() || time < runs.back().last()) return runs.push_back({time});
    Run& run = runs.back();
    if (time == run.last()) return;
    if (run.more == 0) run.step = time - run.first;
    if (time != run.last() + run.step) return runs.push_back({time});
    ++run.more;
  }

  /// Appends those that fall in `span` once they are delayed.
  void list(Duration delay, Span span, std::vector<Time>& times) const {
    for (const Run& run : runs) {
      const Time first = later_by(run.first, delay);
      std::int64_t place = first < span.first && run.more > 0 ? (span.first - first) / run.step : 0;
      for (; place <= run.more && later_by(first, place * run.step) <= span.last; ++place) {
        if (first + place * run.step >= span.first) times.push_back(first + place * run.step);
      }
    }
  }

  void forget_before(Time time) {
    std::erase_if(runs, [time](const Run& run) { return run.last() < time; });
  }
};

}  // namespace tw::report
