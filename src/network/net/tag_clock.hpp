#pragma once

#include <algorithm>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::net {

/// The time of a node's tags, as an edge thread knows it from its workers' answers. Each is out of date by
/// however long it has waited, so the clock goes by the freshest of late.
class TagClock {
 public:
  void hear(Time told, Duration now) {
    if (now >= era_ends_at_) {
      earlier_origin_ = std::exchange(origin_, forever);
      era_ends_at_ = now + era;
    }
    origin_ = std::min(origin_, now - told);
  }

  [[nodiscard]] bool is_set() const { return origin_ != forever; }
  [[nodiscard]] Time at(Duration now) const { return now - std::min(origin_, earlier_origin_); }

 private:
  /// An answer is forgotten after two of these, since the time may have been set back.
  static constexpr Duration era = std::chrono::milliseconds{500};

  Duration origin_ = forever;
  Duration earlier_origin_ = forever;
  Duration era_ends_at_ = Duration::min();
};

}  // namespace tw::net
