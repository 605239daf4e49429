#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/clock.hpp"
#include "base/shelf.hpp"
#include "order/user_code.hpp"
#include "protocol/permit.hpp"
#include "shard/clock/beacon_network.hpp"
#include "shard/clock/host_clock.hpp"
#include "shard/move/locator.hpp"
#include "shard/stop/stop_line.hpp"
#include "shard/worker/environment.hpp"
#include "shard/worker/presence.hpp"
#include "shard/worker/replica_options.hpp"
#include "shard/worker/spare_time.hpp"
#include "storage/log.hpp"

namespace tw::shard {

class Replica;

/// Everything that one thread of a node does: it runs copies of shards. It does no I/O, so the same code runs
/// on sockets and in the simulator. All calls come from one thread.
///
/// The owner loops: pass in every frame that has arrived, call `poll`, flush what was sent, and sleep for as
/// long as `poll` allows or until a frame comes or a log wakes it.
class Worker {
 public:
  /// With no `lodging`, no copy moves.
  Worker(WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf, Clock& clock,
         skew::NodeClock& node_clock, Network& network, Observer& observer, Lodging* lodging = nullptr);
  ~Worker();
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  /// `spec` and `log` outlive the worker. Throws Error if the catalog's types do not fit the spec.
  void add(const ShardSpec& spec, storage::Log& log, ReplicaOptions options);
  /// It has no copy of that shard, but may be given one. `spec` outlives the worker.
  void stand_by(const ShardSpec& spec);
  /// Its lodging has another list of nodes.
  void follow_nodes();

  /// Throws DecodeError for a malformed frame, which changes nothing.
  void on_peer_frame(WorkerAddress from, ByteView frame);
  /// A connection to or from that worker came up, so frames sent before may have been lost.
  void on_peer_connected(WorkerAddress peer);
  void on_peer_lost(WorkerAddress peer);

  /// Bad requests get a Refused.
  void on_client_frame(ClientId client, ShardId shard, ByteView frame, const protocol::Permit& permit);
  void on_client_closed(ClientId client, ShardId shard);

  /// Does a millisecond or so of work at most, and returns how long the thread may sleep.
  Duration poll();
  /// Whether it leads shards with seats, and none of them begins a cycle much before that monotonic time.
  [[nodiscard]] bool has_no_cycle_before(Duration time) const;
  /// See Consensus::set_crowded.
  void set_crowded(bool crowded) { is_crowded_ = crowded; }

  /// Makes a federate run `lag` behind its tags, as a slow sensor would. For rehearsing faults.
  void set_lag(ShardId shard, std::uint32_t federate, Duration lag);

  /// Runs none of that federate's code until an operator releases it. A copy that leads quarantines it.
  void bar(ShardId shard, std::uint32_t federate, order::Failure failure,
           std::optional<order::BarDate> date = {});
  /// Whether that copy has passed the restart rule, and has not halted.
  [[nodiscard]] bool has_joined(ShardId shard) const;
  /// For good.
  [[nodiscard]] bool has_halted(ShardId shard) const;

  [[nodiscard]] protocol::ShardStatus status(ShardId shard, bool brief) const;
  /// While it is drained, it leads only what no other copy can.
  void set_drained(bool drained);
  /// See replication::Consensus::vouch. It may have no copy of that shard.
  void vouch(ShardId shard);

  /// Begins an orderly exit: leadership moves to other copies where it can.
  void retire();
  /// Whether leaving now would drop no work in progress.
  [[nodiscard]] bool retired() const;

  [[nodiscard]] Counters counters() const;

 private:
  void on_relayed_frame(WorkerAddress relay, ByteView message);
  void dispatch(WorkerAddress from, const Envelope& envelope, ByteView frame);
  void on_move_frame(WorkerAddress from, ShardId shard, MoveMessage message);
  void on_whereabouts(WorkerAddress from, ShardId shard, const Whereabouts& news);
  void relocate_decider();
  void give_up(ShardId shard);
  void give_up_abandoned_filling();
  void review_clocks();
  std::vector<Sign> gather_signs(Duration repeat_for);
  /// Returns whether there was anything to do.
  bool use_spare_time();
  /// Takes how long the thread could sleep, and returns what is left of that.
  Duration keep_heirs_warm(Duration sleep);

  WorkerAddress self_;
  const abi::Catalog& catalog_;
  Shelf& shelf_;
  HostClock clock_;
  Time heard_ = Time::min();
  SpareTime spare_time_;
  LesserShare copies_share_;
  bool far_off_ = false;
  bool is_crowded_ = false;
  BeaconNetwork network_;
  RelayTree relays_;  // Without beacons: who decides stops has no bearing on whose clocks are compared.
  StopLine stop_line_{relays_};
  Presence presence_;
  Observer& observer_;
  Lodging* lodging_;
  std::optional<Locator> locator_;
  bool takes_copies_ = true;  // It is not drained.
  bool retiring_ = false;
  Counters former_copies_;
  std::map<ShardId, std::unique_ptr<Replica>> replicas_;
};

}  // namespace tw::shard
