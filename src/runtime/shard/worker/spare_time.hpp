#pragma once

#include "tagwarden/time.hpp"

namespace tw::shard {

/// Shares a worker's thread between live work and backlog. Backlog gets the time that live work leaves, and a
/// fifth of the thread if it leaves none.
class SpareTime {
 public:
  [[nodiscard]] bool available(bool idle, Duration now) const { return idle || now >= next_turn_; }
  void used(Duration from, Duration until) { next_turn_ = until + live_parts * (until - from); }

 private:
  static constexpr int live_parts = 4;

  Duration next_turn_ = Duration::min();
};

/// Gives the lesser of two backlogs one turn in eight while the other waits too.
class LesserShare {
 public:
  bool takes_turn(bool contested) { return !contested || ++contested_turns_ % turns == 0; }

 private:
  static constexpr unsigned turns = 8;

  unsigned contested_turns_ = 0;
};

}  // namespace tw::shard
