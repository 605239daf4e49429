#pragma once

// A stop lasts only while somebody sees it through. One that an operator has abandoned is over after a few
// seconds, and so is any that was made before this process started. One that a federate asked for, or that
// the node was started with, is handed to the node instead.

#include "shard/leader_parts.hpp"

namespace tw::shard {

struct ReplicaOptions;

class StopKeeper {
 public:
  /// `started` is when the process did.
  StopKeeper(const LeaderParts& parts, const ReplicaOptions& options, Time started, bool is_first_leader);

  /// When the planned stop is to be made, or `forever`.
  [[nodiscard]] Time planned_for() const { return planned_for_; }
  /// It is logged only once it is reached, so that a run that is killed earlier leaves no stop behind.
  void make_planned_stop();
  void propose(const protocol::StopAt& stop);
  /// A coordinator has shown that it is still there.
  void attend() { unattended_ = 0; }
  /// Call four times a second while the leader serves. Returns whether it ended a stop.
  bool review();

  /// The stop is so long past that what has not reached it is probably waiting for good.
  [[nodiscard]] bool is_overdue() const;

 private:
  void end_earlier_stop(const ReplicaOptions& options, Time started, bool is_first_leader);

  const LeaderParts& parts_;
  std::optional<Tag> planned_;
  Time planned_for_;
  int unattended_ = 0;  // Reviews are counted and not time, so a host that was frozen blames nobody.
};

}  // namespace tw::shard
