#pragma once

// What a shard's leaders have counted, from its beginning or the last change.

#include <array>
#include <vector>

#include "history/notes.hpp"

namespace tw::protocol {

/// The upper ends of the lag buckets. One more takes the rest.
inline constexpr auto lag_bounds = [] {
  using namespace std::chrono_literals;
  return std::to_array<Duration>({500us, 1ms,  2ms,  3ms,   4ms,   5ms,   7500us, 10ms, 15ms,   20ms, 30ms,
                                  40ms,  50ms, 75ms, 100ms, 150ms, 250ms, 500ms,  1s,   2500ms, 10s,  20s,
                                  40s,   80s,  150s, 5min,  10min, 30min, 1h,     4h,   24h});
}();

inline constexpr std::size_t overrun_cause_count = 4;

struct BudgetCounts {
  std::uint32_t id = 0;  // In Legend::budgets.
  std::array<std::uint64_t, lag_bounds.size() + 1> lags{};
  std::uint64_t owed = 0;  // Each piece of work once: when it is released, or found overdue.
  std::uint64_t on_time = 0;
  double lag_seconds = 0;  // Their sum.
};

/// They belong to the receiver.
struct ClassCounts {
  std::uint32_t id = 0;  // In Legend::classes.
  std::uint64_t timeouts = 0;
  std::array<std::uint64_t, history::verdict_count> tardy{};
  std::array<std::uint64_t, overrun_cause_count> overruns{};
};

/// Both are in order of id.
struct Counts {
  std::vector<BudgetCounts> budgets;
  std::vector<ClassCounts> classes;
};

struct ShardCounts {
  ShardId shard = 0;
  Counts counts;
};

}  // namespace tw::protocol
