#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Steps before this time may have left under a lease and been lost, so only the code that made them may make
/// them again. `at_end`: the whole log has been replayed.
Time remake_until(const Tables& tables, bool at_end);

/// Keeps the record of a lease that an earlier release left in the log, until its steps have been made again.
/// See order/old_lease.hpp.
class LeaseBound {
 public:
  /// Turns a lease that is still in force into a bound.
  LeaseBound(const LeaderParts& parts, order::Engine& engine, history::Lease& lease, history::Remake& remake);

  /// Call before a batch is sealed. Logs the bound's end, once every federate is past it.
  void update();

  /// Some federate may have to keep its code.
  [[nodiscard]] bool is_remaking() const { return remake_.until != Time::min(); }
  [[nodiscard]] bool has_remade(std::uint32_t federate) const;
  /// Logs the end of that, once every federate is past it.
  void review_remake();

 private:
  LeaderParts parts_;
  history::Lease& lease_;
  history::Remake& remake_;
  Time next_look_ = Time::min();
  std::uint32_t remade_ = 0;  // The federates before this one are past the remake.
};

}  // namespace tw::shard
