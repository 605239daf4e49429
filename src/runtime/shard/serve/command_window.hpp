#pragma once

#include <algorithm>
#include <array>

#include "protocol/fleet.hpp"

namespace tw::shard {

/// What one roamer has lately reported of its commands.
class CommandWindow {
 public:
  void add(const protocol::CommandCounts& told, Time now) {
    Second& second = seconds_.at(static_cast<std::size_t>(number_of(now)) % seconds_.size());
    if (second.number != number_of(now)) second = {number_of(now)};
    // No honest report has more, and the sums of a whole fleet then cannot overflow.
    constexpr std::uint64_t most = 1U << 20U;
    second.counts.add({std::min(told.fresh, most), std::min(told.late, most), std::min(told.missing, most),
                       told.worst_age});
    is_stopped_ = told.is_stopped;
  }

  /// Of the last one to two seconds, and the fail-safe as of the last report.
  [[nodiscard]] protocol::CommandCounts recent(Time now) const {
    protocol::CommandCounts sum{.is_stopped = is_stopped_};
    for (const Second& second : seconds_) {
      if (second.number > number_of(now) - std::ssize(seconds_)) sum.add(second.counts);
    }
    return sum;
  }

 private:
  struct Second {
    std::int64_t number = 0;
    protocol::CommandCounts counts;
  };

  static std::int64_t number_of(Time now) { return std::chrono::floor<std::chrono::seconds>(now).count(); }

  std::array<Second, 2> seconds_{};
  bool is_stopped_ = false;
};

}  // namespace tw::shard
