#pragma once

// A leader's part in stops. One shard, the decider, numbers them. Only it logs that one has taken place, and
// only it ends one: with a gap once a process has started after that, or with none if the coordinator went
// away first. Any other shard halts when the coordinator or the decider tells it to, and then copies what the
// decider has committed.
//
// A stop takes place only once each shard that makes every tick has committed its tag. So such a shard knows
// from its own log whether there may be a gap, and never waits for the decider otherwise.
//
// A stop that a federate asked for, or that the node was started with, is never given up. It is handed to the
// node, and so is one that has taken place if nobody has had the nodes exit.

#include "shard/lead/leader_parts.hpp"
#include "shard/stop/stop_line.hpp"

namespace tw::shard {

class StopKeeper {
 public:
  StopKeeper(const LeaderParts& parts, order::Engine& engine, history::Stops& stops, bool log_is_empty);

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
  [[nodiscard]] bool is_to_coordinate() const;
  [[nodiscard]] bool has_agreed() const;
  void log() { parts_.note(stops_); }
  void halt_from(Tag tag);
  void hand_to_node();

  // The decider's.
  void number_first_stop(bool log_is_empty);
  void start(const ReplicaOptions& options);
  void mark_as_made(protocol::Ending ending);
  void end(Time resumed);

  // The others'.
  void ask();
  [[nodiscard]] bool is_to_ask() const;
  [[nodiscard]] bool waits_for_decider() const;
  void copy_gaps(const StopAnswer& answer);

  const LeaderParts& parts_;
  order::Engine& engine_;
  history::Stops& stops_;
  const StopPlan& plan_;
  StopLine& line_;
  Tag planned_;
  bool may_be_over_ = false;         // The stop that an earlier leader left, until the decider has answered.
  bool decider_lacks_stop_ = false;  // By its last answer.
  std::optional<std::pair<std::uint64_t, Tag>> agreed_;  // The number and tag of a committed proposal.
  protocol::DecidedStop sealed_;
  protocol::DecidedStop committed_;
  std::uint64_t least_serial_;     // An earlier answer may be older than what this shard knows.
  std::uint64_t handed_over_ = 0;  // The number of the last request that the node was told of.
  // Reviews are counted and not time, so a host that was frozen blames nobody.
  int unattended_ = 0;
  int unanswered_ = 0;
  int resting_ = 0;  // For so many more, an unattended stop is no reason to ask the decider again.
  int exiting_ = 0;  // For so many more, a coordinator is taken to be having the nodes exit.
};

}  // namespace tw::shard
