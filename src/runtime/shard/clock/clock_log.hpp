#pragma once

#include "shard/clock/ages.hpp"

namespace tw::shard {

/// Passes what the worker knows about clocks on to a leader's engine and log.
class ClockLog {
 public:
  /// `logged` is when the leader before sealed its last entry.
  ClockLog(const LeaderParts& parts, order::Engine& engine, skew::AnchorBook& anchors, HostClock& clock,
           Time logged);

  /// Call before the engine is run or given messages.
  void update();
  /// For a parcel that is about to leave.
  [[nodiscard]] Time now() const { return clock_.wound_watch().local(); }
  /// Of a parcel that has just been read.
  [[nodiscard]] history::Passage passage(WorkerAddress from, Time sent) const;
  Ages& ages() { return ages_; }
  [[nodiscard]] const Ages& ages() const { return ages_; }

 private:
  void log(history::Stall stall);
  /// The latest that matters.
  [[nodiscard]] history::Stall stall() const;

  LeaderParts parts_;
  order::Engine& engine_;
  HostClock& clock_;
  const skew::ClockWatch& watch_;
  Ages ages_;
  std::uint64_t stalls_;
  Duration shift_{};
};

}  // namespace tw::shard
