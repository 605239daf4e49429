#pragma once

#include "net/transport.hpp"
#include "node/fault.hpp"
#include "node/fault_shim.hpp"
#include "node/stored_copies.hpp"
#include "shard/worker/worker.hpp"

namespace tw::node {

/// Inflicts on one worker the faults that a node does to itself, each while it lasts.
class Rehearsal {
 public:
  Rehearsal(std::span<const Fault> faults, NodeId node, net::Transport& transport, os::SystemClock& clock)
      : faults_(faults), node_(node), transport_(transport), clock_(clock), shim_(transport, node) {}

  /// The worker's way to its transport.
  FaultShim& network() { return shim_; }
  /// Returns how soon it must be called again.
  Duration poll(shard::Worker& worker, const StoredCopies& copies);
  /// The next poll applies the conditions again, for a copy that is new.
  void repeat() { conditions_until_ = Time::min(); }

 private:
  void set_lags(shard::Worker& worker, const StoredCopies& copies, Time now);

  std::span<const Fault> faults_;
  NodeId node_;
  net::Transport& transport_;
  os::SystemClock& clock_;
  FaultShim shim_;
  Time conditions_until_ = Time::min();
};

}  // namespace tw::node
