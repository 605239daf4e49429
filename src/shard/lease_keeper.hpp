#pragma once

#include "shard/leader_parts.hpp"

namespace tw::shard {

/// Keeps a lease in the log while the shard's inputs are on time, and ends it when one is not.
class LeaseKeeper {
 public:
  /// If the log `may_lack` batches that were let out, the last leader's lease binds this one.
  LeaseKeeper(const LeaderParts& parts, bool may_lack);

  /// Call before a batch is sealed. No lease reaches past `limit`. `far_behind`: the shard is catching up.
  void update(Time limit, bool far_behind);

 private:
  void end_bound(Time now);
  void write(Time until);

  LeaderParts parts_;
  Time next_try_ = Time::min();
  Time next_look_ = Time::min();  // At whether the bound is passed.
};

}  // namespace tw::shard
