#pragma once

// Nobody is timed out while a sender in the same shard can still run. A federate that keeps giving itself
// work, and gets no further in time, would so hold its readers for ever. It is therefore set aside after each
// round, until the others have settled and their timeouts have been decided.

#include "order/frontiers.hpp"

namespace tw::order {

class Spinners {
 public:
  explicit Spinners(std::size_t federates) : streaks_(federates), aside_(federates) {}

  /// The federate's step at that time has fed back. Returns whether it has been at it for long.
  bool count_round(std::uint32_t federate, Time tag, Time now);
  void set_aside(std::uint32_t federate);
  [[nodiscard]] bool is_aside(std::uint32_t federate) const { return any_aside_ && aside_[federate]; }
  /// Call before each sweep, after its timeouts. Puts them back on the agenda if it is their turn.
  void begin_sweep(Agenda& agenda);
  /// The shard has nothing left to run, so no rounds hold anybody up, and every streak is over.
  void note_rest() { ++rests_; }

 private:
  struct Streak {
    Time since{};  // On the clock.
    std::uint64_t rests_before = 0;
    Time last_tag{};
    std::uint32_t rounds = 0;
  };

  std::vector<Streak> streaks_;
  std::uint64_t rests_ = 0;
  Agenda aside_;
  bool any_aside_ = false;
  int sweeps_aside_ = 0;
};

}  // namespace tw::order
