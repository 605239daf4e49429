#pragma once

#include "replication/consensus.hpp"
#include "shard/recover/rebuilder.hpp"

namespace tw::shard {

/// Decides when a follower replays. It only stores the log, until it may have to lead: then it replays from
/// the last snapshots, while the election is still to come.
class Standby {
 public:
  Standby(const ShardSpec& spec, WorkerAddress self, const storage::Log& log,
          replication::Consensus& consensus, Rebuilder& rebuilder, Duration now)
      : spec_(spec),
        planned_(self == spec.copies.front()),
        log_(log),
        consensus_(consensus),
        rebuilder_(rebuilder),
        heard_leader_at_(now) {}

  void on_leader_heard(Duration now) { heard_leader_at_ = now; }
  void on_leader_suspected(Duration now);
  /// Whether this thread leads a shard that is far behind.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  [[nodiscard]] Duration suspects_leader_at() const { return heard_leader_at_ + 2 * spec_.heartbeat(); }

  /// Replays a little if there is cause, and tells the consensus how ready this copy is. Returns whether
  /// there is more.
  bool poll(Duration now);

 private:
  const ShardSpec& spec_;
  bool planned_;  // This is the planned leader.
  const storage::Log& log_;
  replication::Consensus& consensus_;
  Rebuilder& rebuilder_;
  Duration heard_leader_at_;
  Duration ready_until_ = Duration::min();
  bool hurried_ = false;
};

}  // namespace tw::shard
