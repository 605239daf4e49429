#pragma once

#include "shard/clock/clock_log.hpp"
#include "shard/lead/admission.hpp"
#include "shard/lead/stop_keeper.hpp"

namespace tw::shard {

/// Runs a leader's federates, a quantum at a time. It tells the engine the time, and how much of that it
/// could not run for.
class Runner {
 public:
  Runner(const LeaderParts& parts, order::Engine& engine, HostClock& clock, ClockLog& clock_log,
         Credit& credit, Admission& admission, StopKeeper& stops)
      : parts_(parts),
        engine_(engine),
        clock_(clock),
        clock_log_(clock_log),
        credit_(credit),
        admission_(admission),
        stops_(stops),
        lost_(clock.lost()) {}

  /// Call before live work, and before the engine is given anything.
  Time read_clock();
  /// These two do nothing unless the leader `may_log`. The second returns whether it had work.
  void run_live(Time heard, const Quantum& quantum, bool may_log);
  bool run_overdue(Time heard, const Quantum& quantum, bool may_log);
  /// Something has happened that may let federates run.
  void wake() { has_work_ = true; }

  /// Some live federate could run now.
  [[nodiscard]] bool has_work() const { return has_work_; }
  /// It may log nothing from now on.
  void hold() { held_since_ = held_since_.value_or(engine_.now()); }
  /// How long steps have taken since the last call.
  Duration take_time_worked() { return std::exchange(worked_, {}); }
  /// How long the leader has been unable to log.
  [[nodiscard]] Duration held_for() const { return engine_.now() - held_since_.value_or(engine_.now()); }
  /// In local time: when it next has live work, if nothing arrives.
  [[nodiscard]] Time wake_at();

 private:
  /// Returns whether there may be more to do.
  bool run(Time heard, order::Scope scope, const Quantum& quantum);

  LeaderParts parts_;
  order::Engine& engine_;
  HostClock& clock_;
  ClockLog& clock_log_;
  Credit& credit_;
  Admission& admission_;
  StopKeeper& stops_;
  Duration lost_;
  std::optional<Time> held_since_;
  std::optional<Time> overdue_capped_since_;
  Duration worked_{};
  bool has_work_ = true;
  bool has_overdue_work_ = false;  // That can run now.
};

}  // namespace tw::shard
