#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "node/crash_series.hpp"
#include "node/rehearsal.hpp"
#include "node/shortages.hpp"
#include "node/stored_copies.hpp"
#include "node/witness.hpp"
#include "os/crowding.hpp"
#include "os/governed_priority.hpp"
#include "shard/worker/worker.hpp"

namespace tw::node {

/// One shard::Worker on a thread of its own, with real sockets, logs and clocks.
class WorkerThread final : net::Receiver, shard::Lodging {
 public:
  WorkerThread(const Surroundings& surroundings, std::uint32_t number);
  ~WorkerThread() override;

  /// Before `start`. Throws Error, and storage::Damaged if no other copy can refill a damaged log.
  void open(const ShardSpec& spec);
  /// Before `start`, for a shard that it may be given a copy of.
  void stand_by(const ShardSpec& spec);
  net::Transport& transport() { return transport_; }
  void start();

  /// Ends the thread once its shards have handed over what they can.
  void retire();
  /// Ends the thread after its current round.
  void quit();

  /// The station has another map, by which this worker may be given those shards too.
  void follow_nodes(std::vector<const ShardSpec*> spares);
  void set_drained(bool drained);
  void vouch(ShardId shard);
  /// Any thread may call it. The answer never comes if the worker is stuck or has ended.
  std::future<std::map<ShardId, protocol::ShardStatus>> ask_status(bool brief);

  [[nodiscard]] bool ended() const { return ended_; }

  /// At most a tenth of a second old.
  [[nodiscard]] shard::Counters counters() const;
  /// Whether all its copies have, at some time, passed the restart rule.
  [[nodiscard]] bool recovered() const { return recovered_; }
  [[nodiscard]] const metrics::Recorder& recorder() const { return witness_.recorder(); }

 private:
  void run();
  void add(const StoredCopy& copy);
  void connect_ahead(const ShardSpec& spec, const Places& places);
  void want_priority_for(const ShardSpec& spec);
  void ask_for_priority();
  [[nodiscard]] Duration longest_nap() const;
  void loop();
  void restart_halted_copies();
  void heed_verdicts();
  protocol::ShardStatus status(ShardId shard, bool brief);
  void publish_counters();
  void on_halted(const ShardSpec& shard, const std::string& reason);

  void on_peer_frame(WorkerAddress from, ByteView frame) override;
  void on_peer_connected(WorkerAddress peer) override { worker_->on_peer_connected(peer); }
  void on_peer_lost(WorkerAddress peer) override { worker_->on_peer_lost(peer); }
  void on_client_frame(shard::ClientId client, ShardId shard, ByteView frame,
                       const protocol::Permit& permit) override;
  void on_client_closed(shard::ClientId client, ShardId shard) override;

  [[nodiscard]] const NodeMap& nodes() const override { return *nodes_; }
  [[nodiscard]] const Arithmetic& arithmetic() const override { return around_.station.arithmetic; }
  [[nodiscard]] std::uint64_t free_bytes() const override;
  void take(const ShardSpec& planned, std::uint32_t copy) override;
  void give_up(const ShardSpec& planned) override;
  /// Does `job` on another thread, since it waits for the disk. Unless that gives a copy, the worker then
  /// stands by.
  void move_logs(const ShardSpec& planned, std::function<std::optional<StoredCopy>()> job);
  void finish_moves();

  Surroundings around_;
  WorkerAddress self_;
  std::shared_ptr<const NodeMap> nodes_ = around_.station.nodes.get();
  net::EventLoop loop_;
  net::Transport transport_;
  os::SystemClock clock_;
  StoredCopies copies_{around_, [this] { loop_.wake(); }};
  std::set<ShardId> damaged_;
  Shortages shortages_;
  std::map<const ShardSpec*, std::future<std::optional<StoredCopy>>> moving_;
  CrashSeries crash_series_{around_};
  Rehearsal rehearsal_{around_.faults, self_.node, transport_, clock_};
  Witness witness_{around_, clock_, std::bind_front(&WorkerThread::on_halted, this)};
  std::unique_ptr<Shelf> shelf_;
  std::optional<history::Bookmarks> bookmarks_;
  std::optional<shard::Worker> worker_;  // It holds the users' objects, so it ends on the guarded thread.

  bool wants_priority_ = false;
  bool has_asked_for_priority_ = false;
  os::GovernedPriority priority_;
  os::Crowding crowding_;
  bool drained_ = around_.folder.drained();
  bool retiring_ = false;
  bool quitting_ = false;
  std::atomic<bool> ended_ = false;

  std::atomic<bool> recovered_ = false;
  mutable std::mutex counters_mutex_;
  shard::Counters counters_;
  std::jthread thread_;
};

}  // namespace tw::node
