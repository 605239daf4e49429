#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "client/alarm.hpp"

namespace tw::client {

/// The longest that something usually takes: the median of the longest waits in the last few short spells.
/// So a burst of quick ones does not lower it, and one stall does not raise it.
class UsualWait {
 public:
  explicit UsualWait(Duration at_first) : usual_(at_first) { longest_.fill(at_first); }

  [[nodiscard]] Duration get() const { return usual_; }

  void add(Duration wait, Instant now) {
    open_ = std::max(open_, wait);
    if (now < spell_ends_) return;
    spell_ends_ = now + spell;
    std::shift_right(longest_.begin(), longest_.end(), 1);
    longest_.front() = std::exchange(open_, {});
    auto sorted = longest_;
    std::ranges::sort(sorted);
    usual_ = sorted[sorted.size() / 2];
  }

 private:
  static constexpr Duration spell = std::chrono::milliseconds{50};

  Duration usual_;
  std::array<Duration, 5> longest_{};
  Duration open_{};
  Instant spell_ends_{};
};

}  // namespace tw::client
