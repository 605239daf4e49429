#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "tagwarden/time.hpp"

namespace tw::os {

/// Sleeps for that long. Returns false, and early, if `stop` is requested.
inline bool rest(Duration time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  return !std::condition_variable_any{}.wait_for(lock, stop, time, [&] { return stop.stop_requested(); });
}

}  // namespace tw::os
