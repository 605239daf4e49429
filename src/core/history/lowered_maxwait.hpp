#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw::history {

/// A lower maxwait can make tags overdue at a stroke, and their hold counts from then. It excuses no tag that
/// was overdue already.
struct LoweredMaxwait {
  Time lowered_at = Time::min();
  Duration earlier_maxwait{};  // The longest that the tags before `lowered_at` have had.

  /// The step at `tag` lowered the maxwait from `maxwait`.
  void lower(Tag tag, Duration maxwait, Time now) {
    earlier_maxwait = tag.time < lowered_at ? std::max(earlier_maxwait, maxwait) : maxwait;
    lowered_at = now;
  }

  /// The hold of `tag` starts no earlier than this.
  [[nodiscard]] Time excuses_until(Tag tag) const {
    return std::min(lowered_at, later_by(tag.time, earlier_maxwait));
  }
};

}  // namespace tw::history
