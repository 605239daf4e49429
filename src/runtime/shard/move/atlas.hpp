#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/roster.hpp"
#include "model/arithmetic.hpp"
#include "model/cluster.hpp"
#include "model/shard_spec.hpp"

namespace tw::shard {

/// What one node has heard of copies that have left their planned places. It needs to know only of its own
/// shards and those that they are linked to, and may be out of date on any. Any thread may call it.
class Atlas {
 public:
  /// `on_news` is called after each roster that is learnt, on the thread that learnt it. The node then saves
  /// the atlas, wakes its workers, and starts or drops copies.
  Atlas(const Cluster& nodes, Arithmetic own_arithmetic, std::map<ShardId, Roster> saved,
        std::function<void()> on_news)
      : cluster(nodes),
        arithmetic(std::move(own_arithmetic)),
        on_news_(std::move(on_news)),
        rosters_(std::move(saved)) {}

  const Cluster& cluster;
  const Arithmetic arithmetic;

  /// Whether there is any node that a copy could move to.
  [[nodiscard]] bool has_spare_nodes() const { return cluster.nodes.size() > copies_to_move_one; }

  /// Of version 0, and empty, if the shard is not known to have moved.
  [[nodiscard]] Roster find(ShardId shard) const {
    const std::lock_guard lock{mutex_};
    const auto found = rosters_.find(shard);
    return found == rosters_.end() ? Roster{} : found->second;
  }
  /// The same, but the plan's roster in that case.
  [[nodiscard]] Roster roster_of(const ShardSpec& planned) const {
    Roster roster = find(planned.id);
    return roster.version > 0 ? roster : Roster::planned(planned.copies);
  }
  [[nodiscard]] std::map<ShardId, Roster> all() const {
    const std::lock_guard lock{mutex_};
    return rosters_;
  }
  /// It rises whenever a roster is learnt.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

  /// `roster` has been committed. An old one is ignored.
  void learn(ShardId shard, const Roster& roster) {
    {
      const std::lock_guard lock{mutex_};
      const auto known = rosters_.find(shard);
      if (roster.version <= (known == rosters_.end() ? 0 : known->second.version)) return;
      rosters_[shard] = roster;
      ++revision_;
    }
    on_news_();
  }

 private:
  std::function<void()> on_news_;
  mutable std::mutex mutex_;
  std::map<ShardId, Roster> rosters_;
  std::atomic<std::uint64_t> revision_ = 0;
};

}  // namespace tw::shard
