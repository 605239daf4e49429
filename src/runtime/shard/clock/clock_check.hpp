#pragma once

#include "order/state.hpp"
#include "shard/clock/host_clock.hpp"
#include "shard/worker/environment.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// The workers on other nodes that the shard has to do with.
std::vector<WorkerAddress> clock_witnesses(const ShardSpec& spec, NodeId self);

/// Sets the node's time against a shard's log, before a copy leads. A tag that was made of a wrong time
/// cannot be taken back.
class ClockCheck {
 public:
  ClockCheck(const ShardSpec& spec, NodeId self, storage::Log& log, HostClock& clock, Network& network)
      : spec_(spec), self_(self), log_(log), clock_(clock), network_(network) {}

  /// Whether the copy may take over. If its log and its clock are apart, it first asks for its peers' clocks.
  bool passes();
  [[nodiscard]] bool is_waiting() const { return since_ && !passed_; }
  /// Call with the state that the whole log has led to.
  void keep_up_with(const order::State& state);

 private:
  /// Nothing while it is being read.
  std::optional<Time> last_sealed();

  const ShardSpec& spec_;
  NodeId self_;
  storage::Log& log_;
  HostClock& clock_;
  Network& network_;
  std::optional<Duration> since_;
  bool passed_ = false;
};

}  // namespace tw::shard
