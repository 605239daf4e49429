#pragma once

#include <map>
#include <set>

#include "shard/move/messages.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

/// Says where a shard's copies are, for as long as any is away from its home. Each copy tells its peers.
/// A leader also tells the shard's spares, and the copies of the linked shards whose takeovers cannot wait.
/// If a linked shard stays silent, it tells every worker that may hold that one.
class Announcer {
 public:
  explicit Announcer(const CopyContext& copy) : copy_(copy) {}

  /// That worker takes itself or this one for another copy than it is.
  void on_stray_frame(WorkerAddress from) { astray_.insert(from); }
  void on_connected(WorkerAddress peer);
  /// Call a few times a second. `unheard` are the linked shards that its leader is out of touch with.
  void poll(Duration now, bool has_joined, bool leads, const std::vector<ShardId>& unheard);

 private:
  [[nodiscard]] std::set<WorkerAddress> copies_and_homes() const;
  [[nodiscard]] std::set<WorkerAddress> all_concerned(Duration now) const;

  const CopyContext& copy_;
  Whereabouts told_{copy_.log.ballot().places};
  std::set<WorkerAddress> audience_;
  std::set<WorkerAddress> astray_;
  std::map<ShardId, Duration> unheard_since_;
  bool led_ = false;
  Duration tell_at_ = Duration::min();
  Duration tell_until_ = Duration::min();
};

}  // namespace tw::shard
