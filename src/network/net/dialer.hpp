#pragma once

#include <thread>

#include "net/connection.hpp"

namespace tw::net {

/// Does the TLS handshakes of a node's outgoing calls on a thread of its own, since each takes about a
/// millisecond that a worker cannot spare. It outlives the streams that it returns.
class Dialer {
 public:
  struct Outcome {
    std::optional<Stream> stream;
    std::string failure;
    bool refusal = false;  // Trying again at once would fail the same way.
  };

  explicit Dialer(std::shared_ptr<trust::Credentials> credentials);
  ~Dialer();
  Dialer(const Dialer&) = delete;
  Dialer& operator=(const Dialer&) = delete;

  /// Any thread may call it. `done` runs on the dialer's thread, unless `limit` passes first.
  void secure(Tcp::socket socket, Duration limit, std::function<void(Outcome)> done);

 private:
  struct Call;

  void begin(Tcp::socket socket, Duration limit, const std::function<void(Outcome)>& done);

  std::shared_ptr<trust::Credentials> credentials_;
  EventLoop loop_;
  bool quitting_ = false;
  std::jthread thread_;
};

}  // namespace tw::net
