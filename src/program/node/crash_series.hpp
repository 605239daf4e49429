#pragma once

// A crash ends all steps in its process, so members of a bank that meet one bug at different tags would each
// cost a restart. From the second such crash on, the process looks for the others before it goes.

#include "base/clock.hpp"
#include "base/shelf.hpp"
#include "node/stored_copies.hpp"
#include "shard/worker/environment.hpp"

namespace tw::node {

/// For one worker, on its guarded thread.
class CrashSeries {
 public:
  explicit CrashSeries(const Surroundings& around)
      : around_(around), inherited_(around.containment.legacy().verdicts()) {}

  /// `federate` of that shard has just been convicted in a step.
  void note(const ShardSpec& shard, const FederateSpec& federate, const containment::Verdict& verdict);

  /// Convicts those that crash alike in the steps that are overdue, so that the next process bars them.
  /// The worker has ended.
  void find_the_rest(const StoredCopies& copies, Shelf& shelf, Clock& clock, shard::Observer& observer) const;
  void forget(ShardId shard) { series_.erase(shard); }

 private:
  struct Series {
    std::uint32_t type = 0;
    containment::Verdict latest;
  };

  void sift_verdicts(const ShardSpec& shard) const;

  const Surroundings& around_;
  std::vector<containment::Verdict> inherited_;
  std::map<ShardId, Series> series_;
};

}  // namespace tw::node
