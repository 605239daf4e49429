#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "containment/containment.hpp"
#include "folder/data_folder.hpp"
#include "metrics/recorder.hpp"
#include "net/transport.hpp"
#include "node/fault.hpp"
#include "node/fault_shim.hpp"
#include "node/incident_folder.hpp"
#include "node/node.hpp"
#include "os/system_clock.hpp"
#include "report/release_scribe.hpp"
#include "shard/worker.hpp"

namespace tw::node {

/// Hears what the node as a whole must act on. Calls come from workers' threads.
class Overseer {
 public:
  virtual ~Overseer() = default;
  virtual void worker_ready() = 0;
  /// Its thread has ended: as asked, or with a failure.
  virtual void worker_ended(std::optional<std::string> failure) = 0;
  virtual void shard_serving(ShardId shard, bool serving) = 0;
  virtual void shard_halted(ShardId shard, std::string reason) = 0;
  virtual void stop_requested() = 0;
  /// A call into the module was abandoned, so the process should start again after `delay`.
  virtual void memory_suspect(Duration delay) = 0;
};

/// What all of a node's workers share. It outlives them.
struct Surroundings {
  const Options& options;
  const net::Station& station;
  const abi::Catalog& catalog;
  const std::vector<Fault>& faults;
  folder::DataFolder& folder;
  Overseer& overseer;
  containment::Containment& containment;
  const Legend& legend;
};

/// One shard::Worker on a thread of its own, with real sockets, logs and clocks.
class WorkerThread final : net::Receiver, shard::Observer {
 public:
  WorkerThread(const Surroundings& surroundings, std::uint32_t number);
  ~WorkerThread() override;

  /// Before `start`. Throws Error, and storage::Damaged if no other copy can refill a damaged log.
  void open(const ShardSpec& spec);
  net::Transport& transport() { return transport_; }
  void start();

  /// Ends the thread once its shards have handed over what they can.
  void retire();
  /// Ends the thread after its current round.
  void quit();

  void set_drained(bool drained);
  /// Any thread may call it. The answer never comes if the worker is stuck or has ended.
  std::future<std::map<ShardId, protocol::ShardStatus>> ask_status(bool brief);

  [[nodiscard]] bool ended() const { return ended_; }

  /// At most a tenth of a second old.
  [[nodiscard]] shard::Counters counters() const;
  /// Whether all its copies have, at some time, passed the restart rule.
  [[nodiscard]] bool recovered() const { return recovered_; }
  [[nodiscard]] const metrics::Recorder& recorder() const { return recorder_; }

 private:
  struct Copy {
    const ShardSpec* spec = nullptr;
    folder::OpenedLog opened;
    std::unique_ptr<IncidentFolder> incidents;
  };

  folder::OpenedLog open_log(const ShardSpec& spec);
  folder::OpenedLog replace_log(const ShardSpec& spec, const std::string& damage);
  void restart_damaged_copies();

  void run();
  void add(const Copy& copy);
  void connect_ahead(const ShardSpec& spec);
  void loop();
  void heed_verdicts();
  Duration rehearse_faults();
  void set_lags(Time now);
  void publish_counters();

  void on_peer_frame(WorkerAddress from, ByteView frame) override;
  void on_peer_connected(WorkerAddress peer) override { worker_->on_peer_connected(peer); }
  void on_peer_lost(WorkerAddress peer) override { worker_->on_peer_lost(peer); }
  void on_client_frame(shard::ClientId client, ShardId shard, ByteView frame,
                       const protocol::Permit& permit) override;
  void on_client_closed(shard::ClientId client, ShardId shard) override;

  void released(const ShardSpec& shard, std::uint32_t federate, Tag tag) override;
  void timed_out(const ShardSpec& shard, const history::Timeout& timeout) override;
  void tardy(const ShardSpec& shard, const history::Tardy& tardy) override;
  void overran(const ShardSpec& shard, const history::Overrun& overrun) override;
  void serving(const ShardSpec& shard, bool serving) override;
  void stop_requested(const ShardSpec& shard, std::uint32_t federate) override;
  void quarantined(const ShardSpec& shard, const history::Quarantine& quarantine) override;
  void unbarred(const ShardSpec& shard, std::uint32_t federate) override;
  void warn(const ShardSpec& shard, const std::string& text) override;
  void clock_alarm(const skew::Alarm& alarm) override;
  void clock_far_off(bool far_off) override;
  void halted(const ShardSpec& shard, const std::string& reason) override;

  Surroundings around_;
  WorkerAddress self_;
  net::EventLoop loop_;
  net::Transport transport_;
  FaultShim shim_;
  os::SystemClock clock_;
  std::map<ShardId, Copy> copies_;
  std::set<ShardId> damaged_;
  std::optional<report::ReleaseScribe> releases_;
  metrics::Recorder recorder_{around_.legend, net::monotonic()};
  std::unique_ptr<Shelf> shelf_;
  std::optional<shard::Worker> worker_;  // It holds the users' objects, so it ends on the guarded thread.

  bool realtime_ = false;
  bool drained_ = around_.folder.drained();
  bool retiring_ = false;
  bool quitting_ = false;
  std::atomic<bool> ended_ = false;
  Time conditions_until_ = Time::min();

  std::atomic<bool> recovered_ = false;
  mutable std::mutex counters_mutex_;
  shard::Counters counters_;
  std::jthread thread_;
};

}  // namespace tw::node
