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
    if (now - asked_ > slow && slow_answers_++ < most_slow_answers) return;
    // The home read its clock at some point of the round trip. An epoch is the earliest that this allows, so
    // only one that is surely older finds the holder's above its own latest.
    const std::uint64_t earliest = of(told.now - (now - made_));
    const std::uint64_t latest = of(told.now - (asked_ - made_));
    const bool older = latest < told.holders && told.holders <= of(told.now);
    value_ = older ? earliest : std::max(earliest, told.holders + 1);
  }

  /// Zero until it is chosen.
  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  static constexpr Duration slow = std::chrono::milliseconds{250};
  static constexpr int most_slow_answers = 2;

  /// Times before the origin are negative.
  static std::uint64_t of(Time time) { return (time + forever / 2).count(); }

  Duration made_;
  Duration asked_{};
  int slow_answers_ = 0;
  std::uint64_t value_ = 0;
};

}  // namespace tw::client
