#pragma once

#include <algorithm>

#include "os/crowding.hpp"

namespace tw::os {

/// How long a thread has lately waited for a processor in each of its turns. Use it on that thread.
class Queueing {
 public:
  explicit Queueing(std::function<Duration()> kept_waiting = time_kept_waiting)
      : kept_waiting_(std::move(kept_waiting)) {}

  /// Call it once in each turn. `now` is monotonic.
  Duration usual_wait(Duration now) {
    ++turns_;
    if (now - looked_at_ >= between_looks) {
      const Duration before = std::exchange(waited_, kept_waiting_());
      const Duration latest = std::min((waited_ - before) / std::exchange(turns_, 0), longest_counted);
      usual_ += (latest - usual_) / looks_remembered;
      looked_at_ = now;
    }
    return usual_;
  }

 private:
  static constexpr Duration between_looks = std::chrono::milliseconds{20};
  static constexpr int looks_remembered = 8;
  /// So one stall counts for little.
  static constexpr Duration longest_counted = std::chrono::microseconds{250};

  std::function<Duration()> kept_waiting_;
  Duration looked_at_{};
  Duration waited_{};
  Duration usual_{};
  Duration::rep turns_ = 0;
};

}  // namespace tw::os
