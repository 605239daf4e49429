#pragma once

#include "protocol/fleet.hpp"
#include "tagwarden/client_lookout.hpp"

namespace tw::client {

/// Counts a seat's commands against its schedule, from the first that comes. Each is counted once, so one
/// that has been given up as missing is not late as well.
class CommandTally {
 public:
  explicit CommandTally(CommandSchedule schedule) : schedule_(schedule) {}

  void add(Time tag, Duration age, bool is_fresh) {
    counts_.worst_age = std::max(counts_.worst_age, age);
    if (tag <= given_up_through_) return;
    if (has_begun()) give_up_through(tag - schedule_.period);
    ++(is_fresh ? counts_.fresh : counts_.late);
    last_ = std::max(last_, tag);
  }

  /// Returns the counts since the last call. Those that were due by `now` and have not come are missing.
  protocol::CommandCounts take(Time now) {
    if (has_begun() && now - last_ > schedule_.deadline) give_up_through(now - schedule_.deadline);
    return std::exchange(counts_, {});
  }

  [[nodiscard]] bool has_begun() const { return last_ != Time::min(); }

 private:
  void give_up_through(Time time) {
    const std::int64_t missing = (time - last_) / schedule_.period;
    if (missing <= 0) return;
    counts_.missing += missing;
    given_up_through_ = last_ += missing * schedule_.period;
  }

  CommandSchedule schedule_;
  protocol::CommandCounts counts_;
  Time last_ = Time::min();  // The tag of the last that was counted.
  Time given_up_through_ = Time::min();
};

}  // namespace tw::client
