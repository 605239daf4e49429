#pragma once

#include "model/heir_timing.hpp"
#include "replication/consensus.hpp"
#include "shard/recover/rebuilder.hpp"

namespace tw::shard {

/// Decides when a follower replays. The heir does so all the time, whenever its thread would otherwise sleep.
/// Any other only stores the log, until it may have to lead: then it replays from the last snapshots, while
/// the election is still to come.
class Standby {
 public:
  /// An heir begins no entry after this long.
  static constexpr Duration portion = std::chrono::microseconds{200};

  Standby(const ShardSpec& spec, const storage::Log& log, replication::Consensus& consensus,
          Rebuilder& rebuilder, Duration now)
      : spec_(spec),
        heir_wait_(heir_timing(spec).wait),
        log_(log),
        consensus_(consensus),
        rebuilder_(rebuilder),
        heard_leader_at_(now),
        run_ended_at_(now) {}

  void on_leader_heard(Duration now) { heard_leader_at_ = now; }
  void on_leader_suspected(Duration now);
  /// Whether this thread leads a shard that is far behind.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  /// A crowded copy bears with a silent leader, and a replay for each silence would only crowd it more.
  void set_crowded(bool crowded) { is_crowded_ = crowded; }
  [[nodiscard]] Duration suspects_leader_at() const {
    return is_crowded_ ? forever
                       : std::min(heard_leader_at_, unserved_since_) + 2 * spec_.heartbeat() + heir_wait_;
  }

  /// Replays a little if there is cause, and tells the consensus how ready this copy is. Returns whether
  /// there is more. `is_first_home` says that the lead belongs on this worker.
  bool poll(Duration now, bool is_first_home);

  [[nodiscard]] bool has_heir() const { return heir_wait_ > Duration{}; }
  [[nodiscard]] bool has_entries_to_replay() const;
  /// When it will go on with those.
  [[nodiscard]] Duration replays_at(Duration now) const;
  /// Replays a portion of those. Returns how long it can wait.
  Duration keep_warm(Clock& clock);

 private:
  void review_warmth(Duration now);
  void end_run(Duration now);
  void rest(Duration until);

  const ShardSpec& spec_;
  bool is_first_home_ = false;  // As of the last poll.
  Duration heir_wait_;
  const storage::Log& log_;
  replication::Consensus& consensus_;
  Rebuilder& rebuilder_;
  Duration heard_leader_at_;
  Duration unserved_since_ = forever;
  Duration ready_until_ = Duration::min();
  bool hurried_ = false;
  bool is_crowded_ = false;
  bool keeps_warm_ = false;
  Duration rests_until_ = Duration::min();  // It does not replay as the heir.
  Duration next_portion_at_ = Duration::min();
  Duration warm_until_ = Duration::min();
  Duration run_ended_at_;  // When it last caught up.
  Duration run_took_{};    // Its replay since then.
  Duration gathers_until_ = Duration::min();
};

}  // namespace tw::shard
