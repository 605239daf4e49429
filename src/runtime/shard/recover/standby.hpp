#pragma once

#include "replication/consensus.hpp"
#include "shard/recover/rebuilder.hpp"

namespace tw::shard {

/// Decides when a follower replays. An heir does so as the entries come. Any other only stores them, unless
/// its leader falls silent with no heir: then it replays from the last snapshots, while the election is still
/// to come.
class Standby {
 public:
  Standby(const ShardSpec& spec, const storage::Log& log, replication::Consensus& consensus,
          Rebuilder& rebuilder, Duration now)
      : spec_(spec), log_(log), consensus_(consensus), rebuilder_(rebuilder), heard_leader_at_(now) {}

  void on_leader_heard(Duration now) { heard_leader_at_ = now; }
  void on_leader_suspected(Duration now);
  /// When `poll` may next have work that no frame brings.
  [[nodiscard]] Duration wake_at(Duration now) const;

  /// Replays for a quantum if there is cause, and tells the consensus how ready this copy is. Returns whether
  /// there is more.
  bool poll(Duration now, const Quantum& quantum);

 private:
  struct Goal {
    Index index = 0;
    Duration set_at{};
  };

  [[nodiscard]] Duration patience() const { return 2 * spec_.heartbeat(); }
  bool is_wanted(Duration now);
  /// Whether the replay keeps up with the log, so that a takeover would have little left to do.
  bool is_warm(Duration now);

  const ShardSpec& spec_;
  const storage::Log& log_;
  replication::Consensus& consensus_;
  Rebuilder& rebuilder_;
  Duration heard_leader_at_;
  Duration ready_until_ = Duration::min();
  Index seen_ = 0;  // The end of the log at the last poll.
  Term term_ = 0;
  Duration term_began_{};
  Duration rests_until_{};
  std::optional<Goal> goal_;
  bool warm_ = false;
};

}  // namespace tw::shard
