#pragma once

// The program on one machine: it sends its readings, and obeys its brake commands or stops.

#include "../gateway/drives.hpp"
#include "../gateway/uplink.hpp"

namespace port {

class Vehicle {
 public:
  /// Waits until the federation has taken it on. Alone in its process, it would need no `thread`.
  Vehicle(const gateway::Orders& orders, const tw::ClientThread& thread, tw::BadRadio radio)
      : client_(orders.addresses,
                {.timeout = tw::forever, .identity = orders.identity, .thread = thread, .rehearse = radio}),
        uplink_(client_, orders),
        drive_(client_, orders) {}

  /// Call it every millisecond. It waits for nothing.
  void step(tw::Duration boot_time) {
    if (boot_time >= next_reading_) {
      const tw::Time now = client_.now();
      next_reading_ = boot_time + (uplink_.send_due(now) - now);
    }
    while (drive_.obey_next(0ms)) {
    }
  }

  [[nodiscard]] const gateway::Uplink& uplink() const { return uplink_; }
  [[nodiscard]] const gateway::Drives& drive() const { return drive_; }

 private:
  tw::Client client_;
  gateway::Uplink uplink_;
  gateway::Drives drive_;
  tw::Duration next_reading_{};
};

}  // namespace port
