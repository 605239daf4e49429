#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::shard {

/// How long a leader's last few batches took, from being sealed to being let out.
class RecentCommits {
 public:
  void add(Duration took) { times_.push_back(took); }

  /// Zero until there have been a hundred.
  [[nodiscard]] Duration p99() const {
    if (times_.size() < 100) return {};
    std::vector<Duration> times(times_.begin(), times_.end());
    const auto place = times.end() - 1 - std::ssize(times) / 100;
    std::ranges::nth_element(times, place);
    return *place;
  }

 private:
  boost::circular_buffer<Duration> times_{500};
};

}  // namespace tw::shard
