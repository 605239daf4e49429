#pragma once

#include <deque>

#include "tagwarden/time.hpp"

namespace tw::replication {

/// How late something is, again and again: its third longest delay of the last ten seconds. One or two delays
/// say nothing about the next.
class Habit {
 public:
  /// One stall delays many messages, so those that end within `episode` of the first count as one.
  void note(Duration delay, Duration now, Duration episode);
  void forget_old_delays(Duration now);
  /// Zero if there is no habit.
  [[nodiscard]] Duration delay() const { return delay_; }
  [[nodiscard]] int times() const { return static_cast<int>(delays_.size()); }

 private:
  struct Delay {
    Duration lasted;
    Duration ended_at;
  };

  void reconsider();

  std::deque<Delay> delays_;
  Duration delay_{};
};

}  // namespace tw::replication
