#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw {

/// How long something that nobody waits for may be put off, so that it can share the packet, the batch or the
/// sync of something else.
inline constexpr Duration longest_deferral = std::chrono::milliseconds{20};

/// How long it is since the last multiple of `span`.
constexpr Duration past_grid(Duration at, Duration span) { return (at % span + span) % span; }

/// Lets something happen once in each span, after a few times in a row. So what is rare is never delayed.
/// The spans are on a grid of the clock, so that hosts which pace the same thing do it together.
class Pace {
 public:
  explicit Pace(Duration span) : span_(std::max(span, Duration{1})) {}

  void count(Time now) {
    const Time span_began = now - past_grid(now, span_);
    next_ = std::clamp(next_, span_began - (in_a_row - 1) * span_, span_began) + span_;
  }
  /// When it may happen again.
  [[nodiscard]] Time next() const { return next_; }

 private:
  static constexpr int in_a_row = 4;

  Duration span_;
  Time next_ = Time::min();
};

}  // namespace tw
