#pragma once

#include "tagwarden/time.hpp"

namespace tw::shard {

/// Whether one of a worker's shards has lately had a close call: a step near the end of its maxwait. Its
/// output has only a hop and a margin before the next federate times out too, and on the way it waits for
/// this thread several times.
class Pressure {
 public:
  void note_close_call(Time now) { until_ = now + lasts; }
  void note_rest(Time now) { rested_at_ = now; }
  void note_backlog(Time now) { backlog_at_ = now; }
  /// Short slices cost a little time, which a thread that never rests or has a backlog does not have.
  [[nodiscard]] bool is_on(Time now) const {
    const Time lately = now - longest_stint;
    return now < until_ && lately < rested_at_ && backlog_at_ <= lately;
  }

 private:
  /// Long enough that the next tick of a late feed finds it on.
  static constexpr Duration lasts = std::chrono::milliseconds{250};
  /// About what it takes to catch up after a failover.
  static constexpr Duration longest_stint = std::chrono::milliseconds{50};

  Time until_ = Time::min();
  Time rested_at_ = Time::min();
  Time backlog_at_ = Time::min();
};

}  // namespace tw::shard
