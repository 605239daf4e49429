#pragma once

#include <map>
#include <memory>

#include "model/plan.hpp"
#include "shard/worker.hpp"
#include "sim/code.hpp"
#include "sim/costs.hpp"
#include "sim/fabric.hpp"
#include "sim/probe.hpp"
#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"
#include "storage/sim/sim_shelf.hpp"

namespace tw::sim {

/// What a host needs from the cluster around it.
class Surroundings {
 public:
  virtual ~Surroundings() = default;
  virtual void send(WorkerAddress from, WorkerAddress to, Bytes frame) = 0;
  virtual void send(shard::ClientId to, Bytes frame, Time leaves) = 0;
  [[nodiscard]] virtual std::size_t unsent(shard::ClientId to) const = 0;
  virtual shard::Observer& observer(NodeId node) = 0;
  /// A node has learnt of it.
  virtual void on_roster(ShardId shard, const Roster& roster) = 0;
};

/// A copy's disk, with what the data folder would know about it.
struct Volume {
  storage::SimDisk disk;
  storage::SimDisk incidents;  // The directory beside it.
  replication::Origin origin = replication::Origin::created;
  std::uint64_t repairs = 0;  // How often its log was found damaged and set aside.
  Roster roster;              // In a backup: the one that the host had saved.

  [[nodiscard]] Volume clone() const { return {disk.clone(), incidents.clone(), origin}; }
  void lose_power(std::uint64_t seed) { disk.lose_power(seed), incidents.lose_power(~seed); }
};
using Volumes = std::map<ShardId, Volume>;

/// What one worker's thread has done, over all of its host's starts.
struct Usage {
  struct Span {
    Time from{};
    Time until{};
  };

  Duration worked{};
  std::uint64_t wake_ups = 0;
  Duration longest_turn{};
  /// The times for which it worked or waited for its core, and never slept. Short ones are left out.
  std::vector<Span> without_rest;
  /// When each wait for its core ended that was long enough for it to notice.
  std::vector<Time> starved_until;

  /// How much of that time lies in them.
  [[nodiscard]] Duration effort(Time from, Time until) const;
};

/// One machine: its disks, its clock, and the shipped workers and logs while its process runs.
class Host {
 public:
  Host(NodeId id, const Plan& plan, const abi::Catalog& catalog, Timeline& timeline, Surroundings& around);
  ~Host();

  [[nodiscard]] bool running() const { return process_ != nullptr; }
  [[nodiscard]] bool paused() const { return paused_; }

  /// Throws Error if a log cannot be opened, and is then not running.
  void start(const shard::ReplicaOptions& options);
  /// SIGKILL: what was written but not synced stays in the page cache.
  void kill();
  void lose_power();
  void pause() { paused_ = true; }
  void resume();
  /// Nothing more of that copy's log reaches the disk while this process runs.
  void stall_log(ShardId shard);

  // These are for a host that is not running.
  void wipe();
  void wipe(ShardId shard);
  [[nodiscard]] Volumes back_up() const;
  void put_back(const Volumes& backup);
  void put_back_roster(ShardId shard, const Volume& backup);

  Volumes& volumes() { return volumes_; }
  [[nodiscard]] std::optional<std::uint32_t> worker_of(ShardId shard) const;
  /// Null unless it runs a copy of that shard.
  storage::Log* log(ShardId shard);

  /// Gives the worker something to take in before its next poll. It is dropped if the process is not running.
  void post(std::uint32_t worker, std::function<void(shard::Worker&)> input);
  /// The same for what a client sends. As on a node, a turn takes in only so much of that.
  void post_from_client(std::uint32_t worker, std::function<void(shard::Worker&)> input);
  void post_to_all(const std::function<void(shard::Worker&)>& input);
  [[nodiscard]] shard::Counters counters() const;
  /// By worker.
  [[nodiscard]] const std::map<std::uint32_t, Usage>& usage() const { return usage_; }
  /// True time, with what the turn in progress has cost so far.
  [[nodiscard]] Time now() const { return timeline_.now() + (in_turn_ ? meter.spent : Duration{}); }
  [[nodiscard]] bool retired() const;
  [[nodiscard]] Time all_awake_by() const;
  /// How far the time that its node goes by is from true time.
  [[nodiscard]] Duration time_offset() const;
  /// As a node does, it replaces a damaged log with an empty one if other copies can refill it.
  void repair_if_damaged(ShardId shard);

  /// For its next start. With `unknown_code` it runs as 0.1.0 did, and logs nothing about code.
  Module module;
  Code::Kept kept_code;
  std::map<ShardId, Roster> rosters;  // On its disk.
  std::vector<CodeId> stands_in_for;
  storage::SimShelf shelf;
  LogProbe* probe = nullptr;
  Duration clock_offset{};             // Of its wall clock.
  std::function<void()> on_time_read;  // After a turn has taken in its frames, and at its end.
  Meter meter;                         // Set its costs before a start.
  /// A cost besides. A worker reads its clock before each step that has a maxwait.
  Duration work_per_reading{};
  Duration fastest_sync = std::chrono::microseconds{150};
  Duration slowest_sync = std::chrono::microseconds{500};
  storage::LogOptions log_options = storage::small_log_options();

 private:
  class Thread;
  struct Jobs;
  class Incidents;
  struct Copy;
  struct Process;

  /// Runs `event` at that time, unless the process has ended; while it is paused, once it resumes.
  template <class Event>
  void schedule(Time time, Event event);
  Thread& thread(std::uint32_t worker);
  void open(ShardId shard);
  void close(ShardId shard);
  void on_news();
  /// As a node does: it saves the rosters, and then starts and drops copies.
  void follow_moves();
  void wipe_log(ShardId shard);
  void set_aside(ShardId shard);
  /// Lets some of the disk jobs in progress get part of the way.
  void interrupt_jobs();
  void wake(Thread& thread, Time time);
  void take_turn(Thread& thread);
  void drive_disk(Jobs& jobs, Time from);
  /// Takes the time of one job, and then runs the lane's next, if `has_job`.
  void occupy_disk(Jobs& jobs, storage::Lane lane, Time from, bool has_job);

  NodeId id_;
  const Plan& plan_;
  Timeline& timeline_;
  Surroundings& around_;
  Volumes volumes_;
  shard::ReplicaOptions options_;
  std::optional<skew::NodeClock> node_clock_;
  std::optional<shard::Atlas> atlas_;
  std::unique_ptr<Process> process_;
  std::uint64_t life_ = 0;
  bool paused_ = false;
  bool in_turn_ = false;
  Time core_free_at_ = Time::min();
  Time disk_free_at_ = Time::min();
  std::map<std::uint32_t, Usage> usage_;
  std::vector<std::function<void()>> held_;
};

}  // namespace tw::sim
