#pragma once

#include <cstdint>

#include "health/limits.hpp"

namespace tw::health {

/// Work that came due in some stretch of time.
struct Work {
  std::uint64_t owed = 0;
  std::uint64_t on_time = 0;

  [[nodiscard]] bool is_under(double share) const {
    return static_cast<double>(on_time) < share * static_cast<double>(owed);
  }
  void add(Work more) { *this = {owed + more.owed, on_time + more.on_time}; }
};

/// Finds misses that let up, but keep coming back. A bout is a run of seconds that are not tolerable.
class Bouts {
 public:
  /// Takes about a second of work, which ended `now`.
  void add(Work second, Time now);
  /// The last bout was the third in a row, they have cost much, and the next is still expected.
  [[nodiscard]] bool keep_coming() const { return recurring_; }

 private:
  /// A bout, and the let-up after it.
  struct Cycle {
    Work work;
    Duration let_up{};
  };

  Cycle last_;
  Cycle open_;
  Time missed_at_ = Time::min();
  std::uint32_t in_a_row_ = 0;
  Duration longest_let_up_{};  // Before each of the last two bouts.
  bool recurring_ = false;
};

}  // namespace tw::health
