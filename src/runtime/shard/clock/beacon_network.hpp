#pragma once

#include "shard/clock/host_clock.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Stands between a worker's replicas and the network, and puts a beacon on a frame when one is due.
class BeaconNetwork final : public Network {
 public:
  BeaconNetwork(Network& network, HostClock& clock) : network_(network), clock_(clock) {}

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override;
  void send(ClientId to, ByteView frame) override {
    has_sent_ = true;
    network_.send(to, frame);
  }
  [[nodiscard]] std::size_t unsent(ClientId to) const override { return network_.unsent(to); }

  /// For a worker that sends nothing else: the beacons that are due go on their own.
  void send_bare_beacons();
  /// Whether any frame was sent since it was last asked.
  bool take_has_sent() { return std::exchange(has_sent_, false); }
  /// The bytes that beacons have added.
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  Network& network_;
  HostClock& clock_;
  Counters counters_;
  Bytes frame_;
  bool has_sent_ = false;
};

}  // namespace tw::shard
