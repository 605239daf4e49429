#pragma once

#include "order/calendar.hpp"
#include "order/frontiers.hpp"

namespace tw::order {

/// The federates whose events are so old that they meet no deadline anyway. They are left out of live sweeps,
/// so that they cannot make punctual ones late. After an outage their tags are let through in order, behind
/// a horizon, or sources would turn all of it into queues.
class Overdue {
 public:
  /// How long after its maxwait an event is overdue.
  static constexpr Duration after = std::chrono::milliseconds{250};

  explicit Overdue(std::size_t federates)
      : members_(federates),
        put_off_(federates),
        at_limit_(federates),
        held_(federates),
        limits_(federates) {}

  /// The federate's next event, which is overdue, was to start then. Returns whether it may. No limit holds
  /// one that has a maxwait, which any step may give it.
  bool add(std::uint32_t federate, Time start, bool has_maxwait);
  void remove(std::uint32_t federate) {
    if (!members_[federate]) [[likely]]
      return;
    members_[federate] = at_limit_[federate] = false;
    held_.set(federate, forever);
  }
  /// While it is overdue, it starts nothing later than that. `forever` lifts it.
  void set_limit(std::uint32_t federate, Time limit);
  [[nodiscard]] bool has(std::size_t federate) const { return members_[federate]; }
  /// It may say so for a sweep too long.
  [[nodiscard]] bool has_any() const { return any_; }
  /// The horizon is catching up with the clock.
  [[nodiscard]] bool is_catching_up(Time now) const { return horizon_ < now - history::hold_tolerance; }
  /// It will soon be visited though nothing more arrives for it.
  [[nodiscard]] bool is_pending(std::uint32_t federate) const {
    return put_off_[federate] || (at_limit_[federate] && !limits_are_final_) ||
           (held_.alarm(federate) != forever && held_.alarm(federate) <= last_useful_);
  }
  /// Some are at their limits, and no other can run.
  [[nodiscard]] bool is_stopped_by_limits() { return at_limit_.any() && put_off_.none() && !holds_any(); }
  /// While they are, one that is at its limit is not pending.
  void set_limits_final(bool are_final) { limits_are_final_ = are_final; }
  [[nodiscard]] bool any_pending() { return put_off_.any() || holds_any() || at_limit_.any(); }
  /// Some federate waits for the horizon.
  [[nodiscard]] bool holds_any() { return held_.next() != forever; }

  /// Takes the overdue federates off the agenda, until they are brought back.
  void put_off(Agenda& agenda);
  void bring_back(Agenda& agenda);

  [[nodiscard]] Time horizon() const { return horizon_; }
  /// While no overdue work is pending, the horizon stays where events become overdue. It passes no alarm.
  void follow(const Agenda& agenda, Time now, Time first_alarm);
  [[nodiscard]] bool is_far_behind(Time now) const { return !follows_ && horizon_ < now - after; }
  /// Call before a sweep that takes in overdue work. The horizon moves no further than `limit`, which soon
  /// rises, or `last_useful`, which may not.
  void begin_sweep(Agenda& agenda, Time limit, Time last_useful);
  void let_through(Agenda& agenda, Time time);

 private:
  struct Limit {
    Time last = forever;
    Time wanted{};  // If it is at the limit.
  };

  Agenda members_;
  Agenda put_off_;
  Agenda at_limit_;
  Calendar held_;
  std::vector<Limit> limits_;
  Time horizon_ = Time::min();
  Time last_useful_ = forever;
  bool follows_ = false;
  bool limits_are_final_ = false;
  bool any_ = false;                 // It may have members.
  bool is_busy_at_horizon_ = false;  // In this sweep.
  int sweeps_at_horizon_ = 0;
};

}  // namespace tw::order
