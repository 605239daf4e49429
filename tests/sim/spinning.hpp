#pragma once

// Federates that never get past one time, and a guard that reads them and must go on all the same.

#include "sim/cluster.hpp"

namespace tw::sim {

struct Spin {
  enum Kind : std::uint8_t {
    action,  // `culprit` schedules itself.
    cycle,   // It and `partner` answer each other.
  };
  /// How `guard` reads it.
  enum Path : std::uint8_t {
    each_round,
    its_ticks,  // An output that the rounds do not write.
    relayed,
    deferred,  // Through an action of its own.
    delayed,   // By a microstep, which lets the guard come first in a sweep.
  };

  Kind kind = action;
  Path path = each_round;
  std::uint64_t rounds = 0;  // Zero: there is no end to them.
  std::uint32_t fan = 1;     // Actions that each action schedules.
  std::uint32_t bytes = 0;   // In each.
  Duration delay{};          // Of each.
  bool guard_apart = false;
  bool partner_apart = false;
  std::string more;  // For the end of the federation file.
};

/// The rounds begin at `start`. The guard ticks every 10 ms, and has a maxwait of 20 ms.
class Spinning : public Cluster {
 public:
  static constexpr Time start = std::chrono::milliseconds{100};

  /// Each round takes some microseconds.
  explicit Spinning(const Spin& spin, std::uint32_t copies = 1, std::uint64_t seed = 1);

  /// Returns whether that came about before the time or the log grew beyond reason.
  bool run_until_quarantine();
  /// Each as "NAME at TAG: REASON".
  std::vector<std::string> quarantines();
  /// What is wrong with the guard's ticks so far, if anything. Only a change of leader may make one late, or
  /// if it `may_be_busy` a queue of rounds that had reached it.
  std::string guard_trouble(bool may_be_busy = false);
  std::uint64_t logged_bytes();
};

}  // namespace tw::sim
