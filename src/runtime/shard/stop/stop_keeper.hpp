#pragma once

// A leader's part in stops. One shard, the decider, numbers them. Only it logs that one has taken place, and
// only it ends one: with a gap once a process has started after that, or with none if the coordinator went
// away first. Any other shard halts when the coordinator or the decider tells it to, and then copies what the
// decider has committed.
//
// A stop that a federate asked for, or that the node was started with, is never given up. It is handed to the
// node, and so is one that has taken place if nobody has had the nodes exit.

#include "shard/lead/leader_parts.hpp"
#include "shard/stop/stop_line.hpp"

namespace tw::shard {

struct ReplicaOptions;

class StopKeeper {
 public:
  /// `started` is when the process did, and `last_sealed` when an earlier leader last logged anything.
  StopKeeper(const LeaderParts& parts, const ReplicaOptions& options, StopLine& line, Time started,
             Time last_sealed);

  /// When the planned stop is to be made, or `forever`.
  [[nodiscard]] Time planned_for() const { return parts_.state.stop ? forever : planned_.time; }
  /// It is logged only once it is reached, so that a run that is killed earlier leaves no stop behind.
  void make_planned_stop() { halt_from(planned_); }

  void propose(const protocol::StopAt& stop);
  void conclude(const protocol::ConcludeStop& stop);
  /// A coordinator has shown that it is still there.
  void attend() { unattended_ = 0; }

  void on_question(WorkerAddress from, const StopQuestion& question);
  void on_answer(const StopAnswer& answer);
  /// The host stood still for that long, until now.
  void thaw(Duration outage);

  /// Call before each batch is sealed.
  void await_commit();
  /// Call four times a second while the leader serves. Returns whether there may be new work.
  bool review();

  /// The stop is so long past that what has not reached it is probably waiting for good.
  [[nodiscard]] bool is_overdue() const;
  void describe(protocol::ShardStatus& status) const;

 private:
  [[nodiscard]] bool decides() const { return plan_.decider == parts_.spec.id; }
  [[nodiscard]] bool is_planned() const { return planned_.time <= parts_.engine.now(); }
  [[nodiscard]] bool must_be_seen_through() const;
  void log() { parts_.engine.note(stops_); }
  void halt_from(Tag tag);
  void hand_to_node();

  // The decider's.
  void number_first_stop();
  void start(const ReplicaOptions& options);
  void mark_as_made(bool complete);
  void end(Time resumed);

  // The others'.
  void ask();
  /// It may have missed a whole stop, so its timers wait for the decider's word.
  void doubt(Duration outage);
  void hold_timers();
  [[nodiscard]] bool waits_for_decider() const;
  void copy_gaps(const StopAnswer& answer);

  const LeaderParts& parts_;
  history::Stops& stops_;
  const StopPlan& plan_;
  StopLine& line_;
  Time started_;
  Tag planned_;
  bool has_timers_;
  protocol::DecidedStop sealed_;
  protocol::DecidedStop committed_;
  std::uint64_t least_serial_;     // An earlier answer may be older than what this shard knows.
  std::uint64_t handed_over_ = 0;  // The number of the last request that the node was told of.
  std::optional<Time> all_timers_wait_until_;
  // Reviews are counted and not time, so a host that was frozen blames nobody.
  int unattended_ = 0;
  int unanswered_ = 0;
  int exiting_ = 0;  // For so many more, a coordinator is taken to be having the nodes exit.
};

}  // namespace tw::shard
