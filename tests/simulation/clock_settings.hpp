#pragma once

#include <algorithm>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::simulation {

/// How far one host's clock was from true time, at every moment.
class ClockSettings {
 public:
  /// In order of time.
  void set(Time since, Duration offset) { settings_.push_back({since, offset}); }

  /// After a step back, a shard's time stands still at this.
  [[nodiscard]] Time highest_reading_by(Time time) const {
    Time highest = Time::min();
    for (std::size_t at = 0; at < settings_.size() && settings_[at].since <= time; ++at) {
      const Time until = at + 1 < settings_.size() ? std::min(settings_[at + 1].since, time) : time;
      highest = std::max(highest, until + settings_[at].offset);
    }
    return highest;
  }

 private:
  struct Setting {
    Time since{};
    Duration offset{};
  };
  std::vector<Setting> settings_;
};

}  // namespace tw::simulation
