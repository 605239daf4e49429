#pragma once

#include <map>
#include <memory>

#include "shard/lead/leader.hpp"
#include "shard/move/locator.hpp"
#include "shard/move/mover.hpp"
#include "shard/recover/recent_takeovers.hpp"
#include "shard/recover/takeover.hpp"
#include "shard/retain/housekeeper.hpp"
#include "shard/serve/client_router.hpp"

namespace tw::shard {

/// One copy of one shard. It passes frames to its parts, and makes or drops a Leader as the consensus
/// decides.
class Replica {
 public:
  /// `planned` has the copies where the plan put them, and `roster` where they are.
  Replica(const ShardSpec& planned, const Roster& roster, WorkerAddress self, const ReplicaOptions& options,
          Atlas& atlas, const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock,
          Network& network, Observer& observer);

  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_peer_connected(WorkerAddress peer);
  void on_peer_lost(WorkerAddress peer);
  Mover& mover() { return mover_; }
  /// Takes in the rosters that the node has learnt.
  void read_atlas();
  /// Adds the shards that it should hear from and does not, its own included.
  void list_missing(std::vector<Locator::Missing>& missing) const;
  void on_client_frame(ClientId client, ByteView frame, const protocol::Permit& permit) {
    clients_.on_frame(client, frame, permit, leader_.get());
  }
  void on_client_closed(ClientId client) { clients_.on_closed(client, leader_.get()); }

  /// A turn has these three steps. This one takes in what the disk and the other copies have done, and lets
  /// out what that allows.
  void begin_turn();
  /// The work that deadlines depend on. It does a little even if the quantum is over.
  void work(Time heard, const Quantum& quantum);
  /// Proposes and sends what is due. Returns how long it can wait.
  Duration end_turn();
  /// When its live work is next due, on the monotonic clock. Work that is late already yields to what is not.
  [[nodiscard]] Duration due_at() const {
    return worked_at_ + flush_time(copy_.spec) +
           (is_late_ ? Scheduler::live_share * Scheduler::quantum : Duration{});
  }
  /// How long frames may be left to gather before the next turn.
  [[nodiscard]] Duration gathering_time(Time now) const;
  /// For how long nothing is lost if it gets no turn, whatever arrives.
  [[nodiscard]] Duration patience(Time now);
  /// Returns whether there was any work of that kind.
  bool work_in_background(Background kind, Time heard, const Quantum& quantum);
  [[nodiscard]] const ShardSpec& spec() const { return copy_.spec; }
  /// A rough measure of its work. A copy in the first place leads whenever it can.
  [[nodiscard]] std::uint64_t burden() const {
    return spec_.federates.size() * (membership_.self() == 0 ? spec_.copies.size() : 1);
  }
  /// Its disk is sound, and is not nearly full.
  [[nodiscard]] bool has_room_for_more() const {
    return !halted_ && !copy_.log.disk_full() && copy_.log.room() != storage::Room::nearly_full;
  }
  [[nodiscard]] bool has_live_work() const {
    return !halted_ && (leader_ ? leader_->has_live_work() : taking_over_);
  }
  [[nodiscard]] bool has_halted() const { return halted_.has_value(); }
  [[nodiscard]] bool leads() const { return leader_ != nullptr; }

  void set_lag(std::uint32_t federate, Duration lag);
  void bar(std::uint32_t federate, std::string reason);
  [[nodiscard]] bool has_joined() const;
  /// Drops its leader and what that had not proposed. If it still leads, the next poll makes another.
  void step_down();
  void set_drained(bool drained) { takeover_.set_drained((drained_ = drained) || mover_.steps_aside()); }
  [[nodiscard]] protocol::ShardStatus status(bool brief = false) const;
  void retire();
  [[nodiscard]] bool retired() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  void on_fetched(WorkerAddress from, Fetched answer);
  void send_to_copy(WorkerAddress to, ByteView stamp, ByteView head, const SharedBytes& body);
  /// Passes on a roster that the membership has newly adopted.
  void follow_roster();
  std::unique_ptr<replication::Consensus> make_consensus();
  /// Replays a little as a follower. Returns whether there is more.
  bool stand_by(const Quantum& quantum);
  /// Sends some old entries to copies that no commit waits for. Returns whether it did.
  bool feed_lagging_copies(const Quantum& quantum);
  Duration poll_consensus();
  void step_down_if_deposed();
  void allow_for_slow_call(Duration lasted);
  /// Returns whether it should be called again at once.
  bool take_over();
  [[nodiscard]] bool can_hand_over() const;
  void halt(const std::string& reason);
  /// Whatever is looked at a few times a second.
  void inspect(Duration now);

  Detours detours_;
  const ShardSpec& planned_;
  // Jobs on the side thread may still read it when this copy is gone, so it is destroyed there, after them.
  SideWork<ShardSpec> kept_spec_;
  ShardSpec& spec_ = kept_spec_.value();
  CopyContext copy_;
  Counters counters_;
  Bytes frame_;
  replication::Membership membership_;
  std::uint32_t followed_version_ = membership_.roster().version;
  std::unique_ptr<replication::Consensus> consensus_;
  Takeover takeover_;
  RecentTakeovers takeovers_;
  Housekeeper housekeeper_;
  Mover mover_;
  ClientRouter clients_;
  std::unique_ptr<Leader> leader_;
  Term leader_term_ = 0;
  Duration worked_at_{};
  Duration consensus_due_at_{};
  bool is_late_ = false;
  bool taking_over_ = false;
  bool serving_ = false;
  bool retiring_ = false;
  bool drained_ = false;
  std::map<std::uint32_t, Duration> lags_;
  bool stalled_ = false;
  std::optional<std::string> halted_;
};

}  // namespace tw::shard
