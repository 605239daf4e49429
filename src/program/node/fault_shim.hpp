#pragma once

#include <set>

#include "node/fault.hpp"
#include "shard/worker/environment.hpp"

namespace tw::node {

/// Stands between a worker and its transport, and drops frames to and from other nodes during a cut.
/// Delay and loss are rehearsed on packets, below the transport's own retries.
class FaultShim final : public shard::Network {
 public:
  FaultShim(shard::Network& transport, NodeId node) : transport_(transport), node_(node) {}

  /// Returns the peers whose frames were dropped, if this ends a cut.
  std::set<WorkerAddress> set_cut(Cut cut);
  /// Whether a frame that has arrived gets through.
  bool admits(WorkerAddress from) { return passes(from, cut_.incoming); }

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override;
  void send(shard::ClientId to, ByteView frame) override { transport_.send(to, frame); }
  [[nodiscard]] std::size_t unsent(shard::ClientId to) const override { return transport_.unsent(to); }
  void send_signs(const std::vector<shard::Sign>& signs) override {
    if (!cut_.outgoing) transport_.send_signs(signs);
  }
  void repeat_signs(const std::vector<shard::Sign>& signs) override {
    if (!cut_.outgoing) transport_.repeat_signs(signs);
  }
  void stop_repeating() override { transport_.stop_repeating(); }

 private:
  bool passes(WorkerAddress peer, bool is_cut);

  shard::Network& transport_;
  NodeId node_;
  Cut cut_;
  std::set<WorkerAddress> cut_off_;
};

}  // namespace tw::node
