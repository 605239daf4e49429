#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::shard {

/// How long the latest batches waited from their seal until they could leave.
class CommitTimes {
 public:
  void add(Time sealed, Time now) { waits_.push_back({now, now - sealed}); }

  /// Over the last ten seconds, if they had enough batches. It is never the one longest wait.
  [[nodiscard]] std::optional<Duration> p99(Time now) const {
    std::vector<Duration> recent;
    for (const Wait& wait : waits_) {
      if (now - wait.ended < std::chrono::seconds{10}) recent.push_back(wait.lasted);
    }
    if (recent.size() < fewest) return std::nullopt;
    const auto place = recent.begin() + (std::ssize(recent) - 1) * 99 / 100;
    std::ranges::nth_element(recent, place);
    return *place;
  }

 private:
  struct Wait {
    Time ended{};
    Duration lasted{};
  };

  static constexpr std::size_t fewest = 10;
  boost::circular_buffer<Wait> waits_{4096};
};

}  // namespace tw::shard
