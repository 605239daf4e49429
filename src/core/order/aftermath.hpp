#pragma once

#include <utility>

#include "tagwarden/time.hpp"

namespace tw::order {

/// The time after a stall in which links come back and bring what their senders kept. It lasts for as long
/// as such messages keep coming. One that comes after it is late for a reason of its own.
class Aftermath {
 public:
  /// Such a message has come. Returns whether the aftermath of the outage that `ended` then still lasts.
  bool prolong(Time ended, Time now) {
    if (std::exchange(ended_, ended) != ended) last_heard_ = ended;
    if (now - last_heard_ > longest_silence) return false;
    last_heard_ = now;
    return true;
  }

 private:
  /// Enough for a link to connect again.
  static constexpr Duration longest_silence = std::chrono::milliseconds{500};

  Time ended_ = Time::min();
  Time last_heard_{};
};

}  // namespace tw::order
