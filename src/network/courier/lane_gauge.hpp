#pragma once

#include <algorithm>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::net {

/// How much one lane may have on its way.
struct LaneLimits {
  std::size_t live = 0;
  std::size_t backlog = 0;
  Duration worst_round_trip{};
};

/// Tells a live lane, which sends what it is given as it comes, from one with a backlog.
///
/// Holding a backlog back spares the other lanes a queue in the path. Holding a live lane back spares
/// nothing, since its frames keep coming. So even with a backlog, a lane may go at twice its live rate.
class LaneGauge {
 public:
  static constexpr Duration span = std::chrono::milliseconds{50};

  void on_pushed(std::size_t bytes, std::size_t unsent) {
    pushed_ += bytes;
    has_backlog_ = has_backlog_ || unsent > most_live_bytes;
  }
  void on_drained() {
    has_backlog_ = false;
    has_drained_ = true;
  }
  /// `length` is a `span` or more.
  void end_span(Duration length, bool is_drained) {
    const double rate = static_cast<double>(std::exchange(pushed_, 0)) / static_cast<double>(length.count());
    if (std::exchange(has_drained_, is_drained)) {
      // One burst makes no rate.
      live_rate_ = std::max(std::min(rate, std::exchange(last_rate_, rate)), live_rate_ * 7 / 8);
    } else {
      has_backlog_ = true;
      last_rate_ = 0;
    }
  }

  [[nodiscard]] std::size_t window(const LaneLimits& limits) const {
    if (!has_backlog_) return limits.live;
    const double needed = 2 * live_rate_ * static_cast<double>(limits.worst_round_trip.count());
    return std::max(limits.backlog,
                    static_cast<std::size_t>(std::min(needed, static_cast<double>(limits.live))));
  }

 private:
  static constexpr std::size_t most_live_bytes = std::size_t{1} << 20U;

  std::size_t pushed_ = 0;  // In this span.
  double last_rate_ = 0;    // In bytes a nanosecond.
  double live_rate_ = 0;
  bool has_drained_ = true;  // In this span.
  bool has_backlog_ = false;
};

}  // namespace tw::net
