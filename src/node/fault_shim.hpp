#pragma once

#include <deque>
#include <random>
#include <set>

#include "node/fault.hpp"
#include "shard/environment.hpp"

namespace tw::node {

/// Stands between a worker and its transport, and cuts, delays or loses frames to and from other nodes.
/// With no fault in force it passes everything through.
class FaultShim final : public shard::Network {
 public:
  FaultShim(shard::Network& transport, NodeId node, std::uint64_t seed)
      : transport_(transport), node_(node), random_(seed) {}

  /// Returns the peers whose frames were dropped, if this ends a cut.
  std::set<WorkerAddress> set_conditions(const Conditions& conditions);
  /// Tells the time, and sends the delayed frames that are due. Returns when the next one is.
  Time advance(Time now);
  /// Whether a frame that has arrived gets through.
  bool admits(WorkerAddress from);

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override;
  void send(shard::ClientId to, ByteView frame) override { transport_.send(to, frame); }
  [[nodiscard]] std::size_t unsent(shard::ClientId to) const override { return transport_.unsent(to); }

 private:
  struct Delayed {
    Time due{};
    WorkerAddress to;
    Bytes head;
    SharedBytes body;

    [[nodiscard]] std::size_t size() const { return head.size() + (body ? body->size() : 0); }
  };

  shard::Network& transport_;
  NodeId node_;
  std::mt19937_64 random_;
  Conditions conditions_;
  std::set<WorkerAddress> cut_off_;
  std::deque<Delayed> delayed_;
  std::size_t unstamped_ = 0;  // The last so many were sent since `advance`, and `due` is only their delay.
  std::size_t delayed_bytes_ = 0;
};

}  // namespace tw::node
