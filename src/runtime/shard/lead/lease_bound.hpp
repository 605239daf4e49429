#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// A log of format 1 or 2 may end under a lease, which let work leave before it was on any disk. That work
/// must come out the same again, so no input is timed out before the lease's end: the bound.
class LeaseBound {
 public:
  /// Turns a lease that is still in force into a bound.
  explicit LeaseBound(const LeaderParts& parts);

  /// Call before a batch is sealed. Logs the bound's end, once every federate is past it.
  void update();

 private:
  LeaderParts parts_;
  Time next_look_ = Time::min();
};

}  // namespace tw::shard
