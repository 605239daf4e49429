#pragma once

// Overlapping bridges send no command twice, whatever their routes, because they take one connection from
// each other: the fence. A command goes only if its bridge held that from before its tag until after it was
// due.

#include <condition_variable>
#include <mutex>
#include <thread>

#include "mqtt/broker_link.hpp"

namespace tw::mqtt {

/// A bridge's only route of commands uses this name itself, since a broker may allow it just one connection.
inline std::string fence_name(const BrokerSettings& broker) { return broker.client_id + "-out"; }

/// For several routes. It carries no command, so that none holds up another. Any thread may call it.
class BridgeFence {
 public:
  /// One connection. Its calls throw what the link has thrown.
  class Hold {
   public:
    Hold(const BrokerSettings& broker, const std::stop_token& stop);

    /// Sends a ping, and returns its number.
    std::uint64_t ping();
    /// Waits up to `wait` for the answer to that ping.
    bool answered(std::uint64_t ping, Duration wait);
    void throw_if_lost();
    bool is_lost();

   private:
    void serve(const std::stop_token& stop);

    BrokerLink link_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::uint64_t pings_ = 0;
    std::uint64_t answers_ = 0;
    std::exception_ptr failure_;
    std::jthread thread_;
  };

  explicit BridgeFence(const BrokerSettings& broker) : broker_(broker) {}

  /// Connects, unless another route holds it. Throws as BrokerLink does.
  std::shared_ptr<Hold> take(const std::stop_token& stop);

 private:
  const BrokerSettings& broker_;
  std::mutex mutex_;
  std::weak_ptr<Hold> hold_;
};

}  // namespace tw::mqtt
