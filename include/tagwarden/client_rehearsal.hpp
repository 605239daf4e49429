#pragma once

#include <functional>

#include "tagwarden/time.hpp"

namespace tw {

/// A bad link to rehearse. It acts on each packet of a client's publishers and subscribers, in each
/// direction.
struct BadRadio {
  Duration delay{};
  Duration jitter{};  // Up to this much more.
  double loss = 0;    // The share of datagrams that are lost, from 0 to 1. At 1 all goes over TCP.
  /// Given the `boot_time()`, it returns when the link works again, or any earlier time. It runs on the
  /// client's thread.
  std::function<Duration(Duration)> cut_until = nullptr;
};

}  // namespace tw
