#pragma once

#include "shard/host_clock.hpp"
#include "shard/leader_parts.hpp"

namespace tw::shard {

/// Passes what the worker knows about clocks on to a leader's engine and log.
class ClockLog {
 public:
  ClockLog(const LeaderParts& parts, HostClock& clock);

  /// Call before the engine is run or given messages.
  void update();
  /// For a parcel that is about to leave.
  [[nodiscard]] Time now() const { return clock_.wound_watch().local(); }
  /// Of a parcel that has just been read.
  [[nodiscard]] history::Passage passage(WorkerAddress from, Time sent) const;
  void hear(ShardId from, const history::Passage& passage, ByteView messages) const {
    clock_.hear(parts_.spec, from, passage, messages);
  }

 private:
  void log(history::Stall stall);
  /// The latest that matters.
  [[nodiscard]] history::Stall stall() const;

  LeaderParts parts_;
  HostClock& clock_;
  const skew::ClockWatch& watch_;
  bool shifts_;  // Some federate's maxwait has leeway.
  std::uint64_t stalls_;
  Duration shift_{};
};

}  // namespace tw::shard
