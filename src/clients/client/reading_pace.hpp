#pragma once

#include <algorithm>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::client {

/// When a seat's readings leave. A datagram costs more than all else that is done for a small reading, so
/// readings that come thick and fast share one. A reading waits only if a frame has just left, and its port
/// has promised the next in time. journal/dense-vehicles.md has what that gains and costs.
class ReadingPace {
 public:
  /// Its port has nothing more for that long.
  void on_reading(Duration until_next) { until_next_ = std::min(until_next_, until_next); }

  /// Until when the unsent readings may wait, which is `longest` at most after the first was offered. If that
  /// is not after `now`, they are taken to leave.
  Duration offer(Duration now, Duration longest) {
    if (held_until_ == forever && now - longest < sent_at_) held_until_ = now + longest;
    if (held_until_ != forever && later_by(now, std::exchange(until_next_, forever)) < held_until_)
      return held_until_;
    on_sent(now);
    return now;
  }

  void on_sent(Duration now) {
    sent_at_ = now;
    held_until_ = until_next_ = forever;
  }
  [[nodiscard]] bool holds() const { return held_until_ != forever; }

 private:
  Duration sent_at_ = Duration::min();
  Duration held_until_ = forever;
  Duration until_next_ = forever;
};

}  // namespace tw::client
