#pragma once

#include <map>
#include <memory>
#include <set>

#include "shard/clock/clock_check.hpp"
#include "shard/incidents/incident_keeper.hpp"
#include "shard/lead/leader.hpp"
#include "shard/recover/standby.hpp"
#include "shard/retain/housekeeper.hpp"
#include "shard/retain/mender.hpp"

namespace tw::shard {

/// One copy of one shard. It passes frames to its parts, and makes or drops a Leader as the consensus
/// decides.
class Replica {
 public:
  Replica(const ShardSpec& spec, WorkerAddress self, const ReplicaOptions& options,
          const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock, Pressure& pressure,
          Network& network, StopLine& stop_line, Presence& presence, Observer& observer);

  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_stop_answer(const StopAnswer& answer) {
    if (leader_) leader_->on_stop_answer(answer);
  }
  void on_peer_connected(WorkerAddress peer);
  void on_peer_lost(WorkerAddress peer);
  void on_client_frame(ClientId client, ByteView frame, const protocol::Permit& permit);
  void on_client_closed(ClientId client);

  /// The work that deadlines depend on. Returns how long it can wait.
  Duration poll(Time heard);
  /// A little of the work that can wait for that. Returns whether there may be more.
  bool catch_up(Time heard);
  /// For spare time too. Returns whether there is more.
  bool keep_incidents() {
    return takes_part() && incidents_.poll(std::max(consensus_->committed(), last_round_));
  }
  /// Sends some old entries to copies that no commit waits for. Returns whether it did.
  bool feed_lagging_copies();
  [[nodiscard]] bool leads() const { return leader_ != nullptr; }
  /// It leads in place of the planned leader.
  [[nodiscard]] bool is_guest() const { return leader_ && self_ != spec_.copies.front(); }
  [[nodiscard]] bool is_far_behind() const { return leader_ && leader_->is_far_behind(); }
  /// Whether any shard that this thread leads is far behind.
  void set_hurried(bool hurried);

  /// Adds its signs of life, to be repeated for at most that long.
  void add_signs(std::vector<Sign>& signs, Duration repeat_for);

  void set_lag(std::uint32_t federate, Duration lag);
  void bar(std::uint32_t federate, order::Failure failure);
  [[nodiscard]] bool has_joined() const;
  /// Drops its leader and what that had not proposed. If it still leads, the next poll makes another.
  void step_down();
  void set_drained(bool drained);
  [[nodiscard]] protocol::ShardStatus status(bool brief = false) const;
  void retire();
  [[nodiscard]] bool retired() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  [[nodiscard]] bool takes_part() const { return !halted_ && !mender_.is_in_doubt(); }
  Duration monotonic() { return clock_.source().monotonic(); }
  [[nodiscard]] replication::CopyId copy_at(WorkerAddress address) const;
  void pack_for_copy(ByteView head);
  void send_to_copy(replication::CopyId to, ByteView head, const SharedBytes& body);
  std::unique_ptr<replication::Consensus> make_consensus();
  /// Replays a little as a follower. Returns whether there is more.
  bool stand_by();
  Duration poll_consensus();
  void step_down_if_deposed();
  void allow_for_slow_call(Duration lasted);
  /// Returns whether it should be called again at once.
  bool take_over();
  [[nodiscard]] bool can_hand_over() const;
  [[nodiscard]] std::optional<CodeId> lacking_code() const;
  [[nodiscard]] bool keeps_claims() const { return spec_.id == options_.stop_plan.decider; }
  /// Returns how long it can wait.
  Duration pursue_claim();
  /// A copy that lacks fit code, or entries that others wait for, leaves the lead to one that has them.
  void review_reluctance() {
    consensus_->set_reluctant(drained_ || lacks_names_ || lacking_code() || rebuilder_.refusal() ||
                              mender_.is_stuck());
  }
  void keep_code(Duration now);
  bool has_kept_incidents();
  void halt(const std::string& reason);
  void keep_house(Duration now);

  const ShardSpec& spec_;
  WorkerAddress self_;
  ReplicaOptions options_;
  storage::Log& log_;
  HostClock& clock_;
  Pressure& pressure_;
  Network& network_;
  StopLine& stop_line_;
  Observer& observer_;
  Counters counters_;
  Bytes frame_;
  LongWork long_work_;
  std::unique_ptr<replication::Consensus> consensus_;
  CodeRoll roll_;
  CountedShelf shelf_;
  Room room_;
  Rebuilder rebuilder_;
  Standby standby_;
  Housekeeper housekeeper_;
  Mender mender_;
  IncidentKeeper incidents_;
  ClockCheck clock_check_{spec_, self_.node, log_, clock_, network_};
  std::unique_ptr<Leader> leader_;
  Index last_round_ = 0;  // Known from the log alone to be committed.
  Term leader_term_ = 0;
  bool serving_ = false;
  bool retiring_ = false;
  bool drained_ = false;
  bool is_claiming_ = options_.claimant != nullptr;
  bool lacks_names_ = false;  // The table lacks some of its code's, so it must not lead.
  std::optional<order::StateLog::Obstacle> dropped_;  // Why its last leader gave up a batch, if it did.
  std::optional<CodeId> lack_told_;
  std::set<ClientId> clients_;  // Those that the leader has served.
  std::map<std::uint32_t, Duration> lags_;
  bool stalled_ = false;
  std::optional<std::string> halted_;
};

}  // namespace tw::shard
