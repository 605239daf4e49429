#pragma once

#include <map>
#include <memory>

#include "shard/move/announcer.hpp"
#include "shard/move/locator.hpp"
#include "shard/move/mover.hpp"
#include "shard/recover/takeover.hpp"
#include "shard/serve/client_router.hpp"
#include "shard/serve/proxy.hpp"
#include "shard/worker/peers.hpp"

namespace tw::shard {

/// One copy of one shard. It gives its parts their frames and turns, and holds a Leader for as long as the
/// consensus says so.
class Replica {
 public:
  Replica(const ShardSpec& spec, WorkerAddress self, const ReplicaOptions& options,
          const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock, Network& network,
          StopLine& stop_line, Presence& presence, Observer& observer);

  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_stop_answer(const StopAnswer& answer) {
    if (leader_) leader_->on_stop_answer(answer);
  }
  void on_offer(WorkerAddress from, const Offer& offer) { mover_.on_offer(from, offer); }
  void on_request(WorkerAddress from, const FillRequest& request) { mover_.on_request(from, request); }
  /// Null once it has its place.
  [[nodiscard]] Filling* filling() { return filling_ ? &*filling_ : nullptr; }
  void take_its_place();
  /// Of its own shard, on any copy's word.
  void hear_of(WorkerAddress from, const Places& places);
  /// Whether these, which are sure, have given its place to another worker.
  [[nodiscard]] bool is_displaced_by(const Places& places) const;
  /// A replaced disk starts with its planned copy, though the node may since have been named for another.
  [[nodiscard]] bool is_unwritten_and_not(std::uint32_t named) const {
    return named != none && named != copy_.options.copy && !has_joined() && copy_.log.ballot().wrote_as == 0;
  }
  /// Looks up its homes again, and the shards that it has a link with.
  void relocate(const Locator& locator);
  void relocate(const Locator& locator, ShardId linked);
  void on_peer_connected(WorkerAddress peer);
  void on_peer_lost(WorkerAddress peer);
  void on_client_frame(ClientId client, ByteView frame, const protocol::Permit& permit) {
    if (!proxy_.pass_on(client, frame)) clients_.on_frame(client, frame, permit, leader_.get());
  }
  void on_client_closed(ClientId client) {
    proxy_.close(client);
    clients_.on_closed(client, leader_.get());
  }

  /// The work that deadlines depend on. Returns how long it can wait.
  Duration poll(Time heard);
  /// A little of the work that can wait for that. Returns whether there may be more.
  bool catch_up(Time heard);
  /// As the heir, it replays a little, `at_once` or in the next turn. Returns how long it can wait.
  Duration keep_warm(bool at_once);
  /// For spare time too. Returns whether there is more.
  bool keep_incidents() { return takes_part() && upkeep_.keep_incidents(); }
  /// Sends some old entries to copies that no commit waits for. Returns whether it did.
  bool feed_lagging_copies();
  [[nodiscard]] bool leads() const { return leader_ != nullptr; }
  /// It leads in place of the planned leader.
  [[nodiscard]] bool is_guest() const { return leader_ && !copy_.is_first_home(); }
  [[nodiscard]] bool is_far_behind() const { return leader_ && leader_->is_far_behind(); }
  /// Whether any shard that this thread leads is far behind.
  void set_hurried(bool hurried);
  /// Whether this copy would get its shard in the same failure as `other`, and has the better claim to.
  [[nodiscard]] bool inherits_ahead_of(const Replica& other) const;
  /// Whether the thread leads a guest, or would get another along with this shard.
  void set_crowded(bool crowded) {
    consensus_.set_crowded(crowded);
    takeover_.standby().set_crowded(crowded);
  }
  void set_has_guest(bool has_guest) { consensus_.set_has_guest(has_guest); }

  /// Adds its signs of life, to be repeated for at most that long.
  void add_signs(std::vector<Sign>& signs, Duration repeat_for) {
    if (takes_part()) peers_.add_signs(signs, repeat_for);
  }

  [[nodiscard]] Duration next_cycle_for_seats() const {
    return leader_ ? leader_->next_cycle_for_seats() : forever;
  }
  void set_lag(std::uint32_t federate, Duration lag);
  void bar(std::uint32_t federate, order::Failure failure, std::optional<order::BarDate> date = {});
  [[nodiscard]] bool has_joined() const;
  [[nodiscard]] bool has_halted() const { return halted_.has_value(); }
  /// Drops its leader and what that had not proposed. If it still leads, the next poll makes another.
  void step_down();
  void set_drained(bool drained);
  void vouch();
  [[nodiscard]] protocol::ShardStatus status(bool brief = false) const;
  void retire();
  [[nodiscard]] bool retired() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  [[nodiscard]] bool takes_part() const { return !halted_ && !filling_ && !upkeep_.is_in_doubt(); }
  /// Unless this copy leads.
  [[nodiscard]] std::optional<WorkerAddress> address_of_leader() const;
  bool open_proxy(ClientId client, const protocol::Permit& permit);
  void on_copy_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  /// Tells the parts of any copy that has another holder.
  void follow_holders();
  void review_places(Duration now, const replication::Status& own);
  void review_handback(Duration now);
  Duration poll_consensus();
  /// Returns whether it should be called again at once.
  bool take_over();
  /// Its replay then goes on in spare time, or it would starve the thread's own shard.
  [[nodiscard]] bool is_slow_to_take_over() const;
  /// Ends the leader's turn. Returns how long it can wait.
  Duration release();
  /// With nobody to hand over to, a copy that retires can only finish what it has begun.
  void wind_down_if_last();
  void step_down_if_deposed();
  void halt(const std::string& reason);
  void halt_if_replay_failed();
  /// Whatever is looked at a few times a second.
  void inspect(Duration now);

  ShardSpec spec_;
  Sites sites_;
  Counters counters_;
  LongWork long_work_;
  Proxy proxy_;
  CopyContext copy_;
  Peers peers_;
  replication::Consensus& consensus_ = peers_.consensus();
  Upkeep upkeep_;
  Takeover takeover_;
  ClientRouter clients_;
  Announcer announcer_{copy_};
  Mover mover_{copy_, consensus_};
  std::optional<Filling> filling_;
  std::vector<history::Move> unlogged_moves_;
  std::unique_ptr<Leader> leader_;
  Term leader_term_ = 0;  // The last in which it began to take over.
  Duration takeover_began_{};
  std::map<std::uint32_t, Duration> lags_;
  Duration reviewed_at_{};
  Duration busy_at_review_{};
  bool retiring_ = false;
  bool drained_ = false;
  bool stalled_ = false;  // Its consensus has halted, which may yet end.
  std::optional<std::string> halted_;
};

}  // namespace tw::shard
