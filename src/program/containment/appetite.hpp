#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tw::containment {

/// How much memory one call has taken. The kernel counts memory only for the whole process, so each growth
/// is shared out by page faults, which it counts for each thread.
class Appetite {
 public:
  struct Reading {
    std::int64_t held = 0;  // By the process, in bytes.
    std::int64_t all_faults = 0;
    std::int64_t own_faults = 0;  // It falls when a thread of the federate's ends.
  };

  Appetite() = default;
  explicit Appetite(Reading first) : last_(first) {}

  void note(Reading now) {
    const Reading before = std::exchange(last_, now);
    const std::int64_t own = std::max<std::int64_t>(now.own_faults - before.own_faults, 0);
    const std::int64_t all = std::max({now.all_faults - before.all_faults, own, std::int64_t{1}});
    const std::int64_t growth = now.held - before.held;
    bite_ = growth < 0 ? growth : growth / all * own;  // What was freed may all be its own.
    taken_ = std::max<std::int64_t>(taken_ + bite_, 0);
  }

  [[nodiscard]] bool is_growing() const { return bite_ > 0; }
  /// Whether it is about to use up that room.
  [[nodiscard]] bool would_exhaust(std::int64_t room) const {
    return is_growing() && room < (looks_ahead * bite_) + (taken_ / reserve_share);
  }
  /// Whether it is also the chief reason why there is no more.
  [[nodiscard]] bool runs_away_with(std::int64_t room) const {
    return would_exhaust(room) && taken_ > std::max(room, much);
  }

 private:
  static constexpr std::int64_t much = std::int64_t{256} << 20U;  // Four of the largest states.
  static constexpr int looks_ahead = 4;
  static constexpr int reserve_share = 8;  // The node needs some to hand its shards over.

  Reading last_;
  std::int64_t bite_ = 0;  // Between the last two readings.
  std::int64_t taken_ = 0;
};

}  // namespace tw::containment
