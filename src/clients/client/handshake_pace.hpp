#pragma once

// Many calls that begin together make their handshakes in step, so none is answered until nearly all are.
// Until then only their steps show that they are queued, and not lost.

#include <boost/asio/io_context.hpp>

#include "client/alarm.hpp"

namespace tw::client {

/// How the handshakes of one io_context are getting on.
class HandshakePace : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;

  explicit HandshakePace(boost::asio::execution_context& io) : service(io) {}
  static HandshakePace& of(boost::asio::execution_context& io) {
    return boost::asio::use_service<HandshakePace>(io);
  }

  void note_step(Duration wait) {
    if (wait < recent_wait()) return;
    wait_ = wait;
    noted_at_ = steady_now();
  }

  /// The longest wait for a step that has lately ended.
  [[nodiscard]] Duration recent_wait() const {
    return steady_now() - noted_at_ < memory ? wait_ : Duration{};
  }

 private:
  static constexpr Duration memory = std::chrono::seconds{3};

  void shutdown() override {}

  Duration wait_{};
  Instant noted_at_;
};

}  // namespace tw::client
