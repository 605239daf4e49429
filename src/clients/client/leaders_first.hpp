#pragma once

#include <optional>

#include "client/alarm.hpp"

namespace tw::client {

/// When a client dials followers. Until it has, a takeover costs it a handshake. But a slow first answer
/// means that a whole fleet may be connecting, whose handshakes with its leaders come first.
class LeadersFirst {
 public:
  void on_dial(Instant now) { first_dialled_at_ = std::min(first_dialled_at_, now); }

  /// Call it once a leader has answered.
  Duration wait_before_followers(Instant now) {
    if (!until_) until_ = now + jittered(std::min<Duration>(handshakes * (now - first_dialled_at_), longest));
    return std::max<Duration>(*until_ - now, {});
  }

 private:
  static constexpr int handshakes = 8;
  static constexpr Duration longest = std::chrono::seconds{4};

  Instant first_dialled_at_ = Instant::max();
  std::optional<Instant> until_;
};

}  // namespace tw::client
