#pragma once

// A publisher's epoch is the time at which it was made, by the clock of its session's home. So one that was
// paused or cut off before it got there is still the older. But a clock must not lock a name, so in any doubt
// the one that asks is the newer.

#include <algorithm>

#include "protocol/client_messages.hpp"

namespace tw::client {

/// Its times are boot times.
class EpochChoice {
 public:
  explicit EpochChoice(Duration made) : made_(made) {}

  void asked(Duration now) { asked_ = now; }

  /// It may still have no value, and the question is then to be asked again.
  void hear(const protocol::Epoch& told, Duration now) {
    // A question that was long on its way makes the publisher seem younger than it is.
    if (now - asked_ > doubt && slow_answers_++ < most_slow_answers) return;
    const Time made = told.now - (asked_ - made_);
    const bool older = of(made + doubt) < told.holders && told.holders <= of(told.now);
    value_ = older ? of(made) : std::max(of(made), told.holders + 1);
  }

  /// Zero until it is chosen.
  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  static constexpr Duration doubt = std::chrono::milliseconds{250};
  static constexpr int most_slow_answers = 2;

  /// Times before the origin are negative.
  static std::uint64_t of(Time time) { return (time + forever / 2).count(); }

  Duration made_;
  Duration asked_{};
  int slow_answers_ = 0;
  std::uint64_t value_ = 0;
};

}  // namespace tw::client
