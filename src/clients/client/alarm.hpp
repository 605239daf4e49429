#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "base/random.hpp"
#include "tagwarden/time.hpp"

namespace tw::client {

using Instant = std::chrono::steady_clock::time_point;

inline Instant steady_now() { return std::chrono::steady_clock::now(); }

/// The moment `wait` from now, without overflow.
inline Instant instant_in(Duration wait) { return Instant{later_by(steady_now().time_since_epoch(), wait)}; }

/// From half of it to all of it, so that a fleet does not call all at once.
inline Duration jittered(Duration wait) {
  return wait / 2 + Duration{random_number() % static_cast<std::uint64_t>(wait.count() / 2 + 1)};
}

/// A timer that never rings once it is set again or destroyed, even if it had already expired.
class Alarm {
 public:
  Alarm(boost::asio::io_context& io, std::function<void()> ring) : timer_(io), ring_(std::move(ring)) {}

  void set(Duration wait) {
    setting_ = std::make_shared<bool>();
    timer_.expires_after(wait);
    timer_.async_wait([this, setting = std::weak_ptr(setting_)](boost::system::error_code) {
      if (!setting.expired()) ring_();
    });
  }

  void cancel() { setting_.reset(); }

 private:
  boost::asio::steady_timer timer_;
  std::function<void()> ring_;
  std::shared_ptr<bool> setting_;
};

}  // namespace tw::client
