#pragma once

#include <memory>
#include <stop_token>

#include "base/error.hpp"
#include "mqtt/settings.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::mqtt {

/// The connection broke or could not be made. A new one may do better, unlike after any other Error.
struct BrokerLost : Error {
  using Error::Error;
};

/// The broker said no, or something that makes no sense. That may pass too, as its settings change.
struct BrokerRefusal : BrokerLost {
  using BrokerLost::BrokerLost;
};

inline constexpr Duration answer_timeout = std::chrono::seconds{10};

/// Bytes to and from the broker, with TLS if the settings ask for it. Only `wake` is for another thread.
class BrokerSocket {
 public:
  BrokerSocket(const BrokerSettings& broker, const std::stop_token& stop);
  BrokerSocket(const BrokerSocket&) = delete;
  BrokerSocket& operator=(const BrokerSocket&) = delete;
  ~BrokerSocket();

  /// They leave with the next exchange.
  void send(ByteView bytes);
  [[nodiscard]] bool all_written() const;
  /// Waits up to `wait` for anything to happen. What it has read lasts until the next call.
  ByteView exchange(Duration wait);
  /// Ends that wait.
  void wake();
  /// A boot time before which none of the bytes of the last exchange had arrived.
  [[nodiscard]] Duration last_empty() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tw::mqtt
