#pragma once

#include <map>
#include <memory>

#include "model/plan.hpp"
#include "replication/boot_mark.hpp"
#include "shard/worker/worker.hpp"
#include "sim/code.hpp"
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
  virtual void send(shard::ClientId to, Bytes frame) = 0;
  virtual shard::Observer& observer(NodeId node) = 0;
  /// From any peer that the node can reach.
  virtual std::optional<abi::Catalog> fetch(NodeId node, CodeId module) = 0;
};

/// A copy's disk, with what the data folder would know about it.
struct Volume {
  storage::SimDisk disk;
  storage::SimDisk incidents;  // The directory beside it.
  replication::Origin origin = replication::Origin::created;
  std::uint64_t repairs = 0;        // How often its log was found damaged and set aside.
  replication::CopyId copy = none;  // Unless it is the planned one.
  bool was_prefilled = false;       // Its log asked for entries before it had a place.

  [[nodiscard]] Volume clone() const {
    return {disk.clone(), incidents.clone(), origin, 0, copy, was_prefilled};
  }
  void lose_power(std::uint64_t seed) { disk.lose_power(seed), incidents.lose_power(~seed); }
};
using Volumes = std::map<ShardId, Volume>;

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

  // These are for a host that is not running.
  /// Its boot clock starts again.
  void boot();
  void wipe();
  void wipe(ShardId shard);
  /// As `init --replace` does: it has empty logs for the copies that the plan gives it.
  void replace_folder();
  [[nodiscard]] Volumes back_up() const;
  void put_back(const Volumes& backup);

  /// As a node does when it hears of a later list. It keeps that on its disk.
  void learn(const NodeList& list);
  [[nodiscard]] const NodeMap& nodes() const { return *nodes_; }

  Volumes& volumes() { return volumes_; }
  replication::BootMark& boot_mark(ShardId shard) { return boot_marks_[shard]; }
  /// Null unless it runs a copy of that shard.
  storage::Log* log(ShardId shard);

  /// Gives the worker something to take in before its next poll. It is dropped if the process is not running.
  void post(std::uint32_t worker, std::function<void(shard::Worker&)> input);
  void post_to_all(const std::function<void(shard::Worker&)>& input);
  [[nodiscard]] shard::Counters counters() const;
  [[nodiscard]] bool retired() const;
  [[nodiscard]] Time all_awake_by() const;
  /// How far the time that its node goes by is from true time.
  [[nodiscard]] Duration time_offset() const;
  /// As a node does, it replaces a damaged log with an empty one if other copies can refill it.
  void repair_if_damaged(ShardId shard);

  /// For a federate's code to call: the thread that runs it takes that long over it.
  static void spend(Duration time);

  Modules modules;
  bool logs_code = true;      // Otherwise it runs its first module as 0.1.0 did, from its next start.
  bool takes_copies = false;  // Otherwise none moves.
  storage::SimShelf shelf;
  LogProbe* probe = nullptr;
  Duration clock_offset{};             // Of its wall clock.
  std::function<void()> on_time_read;  // After a turn has taken in its frames, and at its end.
  /// Makes work take time. A worker reads its clock before each step that has a maxwait.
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
  Thread& thread_for(const ShardSpec& shard);
  void stand_by_for_new_shards();
  void open(ShardId shard);
  void take(const ShardSpec& shard, replication::CopyId copy);
  void give_up(const ShardSpec& shard);
  void wipe_log(ShardId shard);
  void set_aside(ShardId shard);
  /// Lets some of the disk jobs in progress get part of the way.
  void interrupt_jobs();
  void wake(Thread& thread, Time time);
  void take_turn(Thread& thread);
  void drive_disk(Jobs& jobs);

  static inline thread_local Thread* at_work_ = nullptr;

  NodeId id_;
  const Plan& plan_;
  Timeline& timeline_;
  Surroundings& around_;
  Volumes volumes_;
  std::map<ShardId, replication::BootMark> boot_marks_;
  std::shared_ptr<const NodeMap> nodes_ = std::make_shared<NodeMap>(plan_.cluster);
  shard::ReplicaOptions options_;
  std::optional<skew::NodeClock> node_clock_;
  std::unique_ptr<Process> process_;
  std::uint64_t boots_ = 1;
  Time booted_at_ = -std::chrono::minutes{id_ + 1};
  std::uint64_t life_ = 0;
  bool paused_ = false;
  std::vector<std::function<void()>> held_;
};

}  // namespace tw::sim
