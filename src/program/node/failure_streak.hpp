#pragma once

#include <optional>

#include "tagwarden/time.hpp"

namespace tw::node {

/// Tells a driver that keeps failing from one that now and then connects again. Each `now` is a boot time.
class FailureStreak {
 public:
  /// What a driver must run for, beyond the time in which it has so far failed again.
  static constexpr Duration proving_time = std::chrono::seconds{2};

  /// If it keeps failing, returns how long that holds without news.
  std::optional<Duration> fail(Duration now);
  /// Something of the driver's was saved. Returns whether that ends the streak.
  bool deliver(Duration now);

 private:
  std::optional<Duration> failed_at_;
  Duration delivered_at_{};
  bool keeps_failing_ = false;
};

}  // namespace tw::node
