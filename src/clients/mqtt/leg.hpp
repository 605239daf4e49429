#pragma once

#include <atomic>
#include <functional>
#include <stop_token>

#include "mqtt/broker_link.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::mqtt {

/// The bridge itself replaces a sound connection, so there is nothing to wait for.
struct Redial : BrokerLost {
  using BrokerLost::BrokerLost;
};

struct Counts {
  std::atomic<std::uint64_t> saved = 0;
  std::atomic<std::uint64_t> repeated = 0;  // With a known id, or behind their port's progress.
  std::atomic<std::uint64_t> rejected = 0;
  std::atomic<std::uint64_t> sent = 0;
  std::atomic<std::uint64_t> stale = 0;  // Commands, and incoming messages that expired.
  std::atomic<std::uint64_t> oversized = 0;
  std::atomic<std::uint64_t> gaps = 0;  // Times that messages were found to be lost.
};

/// What the legs of a bridge share.
struct Shared {
  const BrokerSettings& broker;
  Counts& counts;
  std::function<void(const std::string&)> say;
  Duration began_at = boot_time();
  mutable std::atomic<bool> has_served = false;  // The broker has let some leg begin its work.
};

/// One direction of traffic, with a thread and a connection to the broker of its own.
class Leg {
 public:
  virtual ~Leg() = default;

  /// Connects, calls `ready`, and works until it is stopped or done. After a BrokerLost it is called again.
  virtual void run(const std::stop_token& stop, const std::function<void()>& ready) = 0;
  /// Comes last, after a stop.
  virtual void finish() {}
};

}  // namespace tw::mqtt
