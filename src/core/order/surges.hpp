#pragma once

#include "order/calendar.hpp"
#include "order/frontiers.hpp"

namespace tw::order {

/// Timers keep their planned pace, but a source that runs on its own actions can outrun any thread. While the
/// shard is losing ground, such sources are held back and run in spare time, so the others stay punctual.
class Surges {
 public:
  explicit Surges(Agenda& agenda)
      : agenda_(agenda),
        paid_until_(agenda.size(), Time::min()),
        held_(agenda.size()),
        wakes_(agenda.size()) {}

  static bool may_surge(const Member& member) { return member.type->has_actions && member.inputs.empty(); }
  /// One of those has made a step that no timer caused.
  void count_step(std::uint32_t federate, Time tag, std::size_t written_bytes);

  /// The shard's ticks are that far behind the clock.
  void note_lateness(Duration late) { least_late_ = std::min(least_late_, late); }
  /// It has nothing left to run.
  void note_rest() { behind_since_ = forever; }
  /// That much more lateness is no sign of overload.
  void excuse(Duration outage) { least_late_ = later_by(least_late_, outage); }

  /// Whether a source's next tag must wait, though the ticks through `horizon` need not.
  bool holds_back(std::uint32_t federate, Time tag, Time horizon, Time now);
  [[nodiscard]] bool is_holding() const { return holding_; }
  /// Puts those that have waited longest on the agenda. The hold ends once none is behind `horizon`.
  void let_some_through(Time horizon);

 private:
  bool is_overloaded(Time tag, Time horizon, Time now);

  Agenda& agenda_;
  std::vector<Time> paid_until_;  // A source surges while this is ahead of its tags.
  Duration least_late_ = forever;
  Time behind_since_ = forever;
  bool holding_ = false;
  Agenda held_;
  Calendar wakes_;
  Time let_through_ = Time::min();
};

}  // namespace tw::order
