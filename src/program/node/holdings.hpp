#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "node/startup/setup.hpp"
#include "node/surroundings.hpp"
#include "shard/move/atlas.hpp"

namespace tw::node {

class WorkerThread;

/// Keeps the copies that this node runs in step with the rosters that it hears of. That means waiting for the
/// disk, so it has a thread of its own. A roster is always saved before anything is done about it.
class Holdings {
 public:
  /// `workers` is complete before `start`, and does not change afterwards.
  Holdings(Setup& setup, containment::Containment& containment,
           std::map<std::uint32_t, WorkerThread>& workers);
  ~Holdings() { stop(); }
  Holdings(const Holdings&) = delete;
  Holdings& operator=(const Holdings&) = delete;

  shard::Atlas& atlas() { return atlas_; }
  /// For each of the setup's shards, before the workers start. Throws as StoredCopies::open does.
  void open_at_start(const ShardSpec& spec);
  void start();
  /// Before the workers are destroyed.
  void stop();

  // Any thread may call these.
  /// Null if it has no open log of that shard.
  [[nodiscard]] WorkerThread* worker_of(ShardId shard) const;
  [[nodiscard]] std::vector<ShardId> open_shards() const;
  /// Those that it should run a copy of, by id.
  [[nodiscard]] std::shared_ptr<const std::vector<ShardSpec>> specs() const;

 private:
  struct Held {
    WorkerThread* worker = nullptr;
    std::uint32_t tenure = 0;
  };

  void run();
  /// Throws Error.
  void settle(ShardId shard, const Roster& roster);
  void take(const ShardSpec& spec, const Roster& roster, bool at_start);
  const ShardSpec& spec_of(ShardId shard);
  void list_specs();

  Setup& setup_;
  containment::Containment& containment_;
  std::map<std::uint32_t, WorkerThread>& workers_;
  net::EventLoop loop_;
  shard::Atlas atlas_;
  std::map<ShardId, ShardSpec> later_specs_;  // Of the shards that came after the start.
  mutable std::mutex mutex_;
  std::map<ShardId, Held> held_;
  std::shared_ptr<const std::vector<ShardSpec>> specs_{std::shared_ptr<void>{}, &setup_.shards};
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace tw::node
