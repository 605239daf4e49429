#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Keeps the record of a lease that an earlier release left in the log, until its steps have been made again.
/// See order/old_lease.hpp.
class LeaseBound {
 public:
  /// Turns a lease that is still in force into a bound.
  LeaseBound(const LeaderParts& parts, order::Engine& engine, history::Lease& lease, history::Remake& remake);

  /// Call before a batch is sealed. Logs the bound's end, once every federate is past it.
  void update();

 private:
  LeaderParts parts_;
  history::Lease& lease_;
  Time next_look_ = Time::min();
};

}  // namespace tw::shard
