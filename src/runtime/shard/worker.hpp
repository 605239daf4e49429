#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/clock.hpp"
#include "base/shelf.hpp"
#include "protocol/permit.hpp"
#include "shard/clock/beacon_network.hpp"
#include "shard/copy_context.hpp"
#include "shard/move/locator.hpp"
#include "shard/scheduler.hpp"

namespace tw::shard {

class Replica;

/// Everything that one thread of a node does: it runs copies of shards. It does no I/O, so the same code runs
/// on sockets and in the simulator. All calls come from one thread.
///
/// The owner loops: pass in every frame that has arrived, call `poll`, flush what was sent, and sleep for as
/// long as `poll` allows or until a frame comes or a log wakes it.
class Worker {
 public:
  Worker(WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf, Clock& clock,
         skew::NodeClock& node_clock, Atlas& atlas, Network& network, Observer& observer);
  ~Worker();
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  /// `spec` and `log` outlive the worker. Throws Error if the catalog's types do not fit the spec.
  /// `roster` gives this worker a copy, and `log` is of that tenure; see replication::is_log_of.
  void add(const ShardSpec& spec, const Roster& roster, storage::Log& log, const ReplicaOptions& options);
  /// Drops its copy of that shard, which has moved.
  void remove(ShardId shard);

  /// Throws DecodeError for a malformed frame, which changes nothing.
  void on_peer_frame(WorkerAddress from, ByteView frame);
  /// A connection to or from that worker came up, so frames sent before may have been lost.
  void on_peer_connected(WorkerAddress peer);
  void on_peer_lost(WorkerAddress peer);

  /// Bad requests get a Refused. If it has no copy of the shard, it says where they are as far as it knows.
  void on_client_frame(ClientId client, ShardId shard, ByteView frame, const protocol::Permit& permit);
  void on_client_closed(ClientId client, ShardId shard);

  /// Takes a turn, of a quantum of live work and perhaps one of background work, and returns how long the
  /// thread may sleep.
  Duration poll();
  /// For so much of the sleep that follows, frames and logs need not wake the thread. A wake-up costs more
  /// than most frames do, and costs their sender too.
  [[nodiscard]] Duration gathering_time() const { return gathering_time_; }

  /// Makes a federate run `lag` behind its tags, as a slow sensor would. For rehearsing faults.
  void set_lag(ShardId shard, std::uint32_t federate, Duration lag);

  /// Runs none of that federate's code until an operator releases it. A copy that leads quarantines it.
  void bar(ShardId shard, std::uint32_t federate, std::string reason);
  /// Whether that copy has passed the restart rule, and has not halted.
  [[nodiscard]] bool has_joined(ShardId shard) const;

  [[nodiscard]] protocol::ShardStatus status(ShardId shard, bool brief) const;
  /// While it is drained, it leads only what no other copy can.
  void set_drained(bool drained);

  /// Begins an orderly exit: leadership moves to other copies where it can.
  void retire();
  /// Whether leaving now would drop no work in progress.
  [[nodiscard]] bool retired() const;

  [[nodiscard]] Counters counters() const;

 private:
  void on_placement(WorkerAddress from, ShardId shard, const PlacementMessage& message);
  [[nodiscard]] bool could_hold(const Invitation& invitation) const;
  void follow_moves();
  void list_replicas();
  void review_clocks();
  /// Returns how long it can wait.
  Duration run_live_work();
  /// Returns for how long even timers can wait.
  Duration plan_gathering();
  /// Returns whether there was any.
  bool run_background(Background kind, const Quantum& quantum);

  WorkerAddress self_;
  const abi::Catalog& catalog_;
  Shelf& shelf_;
  HostClock clock_;
  Time heard_ = Time::min();
  Duration gathering_time_{};
  Scheduler scheduler_{clock_.source()};
  bool has_rested_ = true;
  bool far_off_ = false;
  BeaconNetwork network_;
  Observer& observer_;
  Atlas& atlas_;
  Locator locator_{atlas_, self_, network_};
  std::uint64_t atlas_revision_ = 0;
  bool drained_ = false;
  bool retiring_ = false;
  bool has_failed_a_copy_ = false;  // It would fail the next too, until its node is restarted.
  Counters of_removed_;
  std::map<ShardId, std::unique_ptr<Replica>> replicas_;
  std::vector<Replica*> by_due_time_;
  std::size_t background_turn_ = 0;
};

}  // namespace tw::shard
