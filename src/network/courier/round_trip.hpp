#pragma once

#include <algorithm>
#include <optional>

#include "tagwarden/time.hpp"

namespace tw::net {

/// How long a path takes there and back, from samples of it.
class RoundTrip {
 public:
  void add(Duration sample) {
    if (!usual_) usual_ = sample;
    // A peer that was paused says nothing about the path.
    sample = std::min(sample, 2 * *usual_ + 2 * least_margin);
    deviation_ += (std::chrono::abs(sample - *usual_) - deviation_) / 4;
    *usual_ += (sample - *usual_) / 8;
  }

  [[nodiscard]] Duration usual() const { return usual_.value_or(unmeasured); }
  /// How long an acknowledgement that is sent at once may take.
  [[nodiscard]] Duration answer_time() const {
    return usual_ ? *usual_ + std::max(least_margin, 4 * deviation_) : unmeasured;
  }

 private:
  static constexpr Duration least_margin = std::chrono::milliseconds{1};
  static constexpr Duration unmeasured = std::chrono::milliseconds{10};

  std::optional<Duration> usual_;
  Duration deviation_{};
};

}  // namespace tw::net
