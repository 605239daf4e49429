#pragma once

#include <algorithm>

#include "history/batch.hpp"

namespace tw::order {

/// The engine's view of local time, and the batch that it writes. Time is logged only when a record needs it.
class Recorder {
 public:
  Recorder(history::Writer& batch, Time now) : batch_(batch), now_(now) {}

  /// A step backwards is ignored: time stands still until the clock has caught up.
  void set_time(Time now) { now_ = std::max(now_, now); }
  [[nodiscard]] Time now() const { return now_; }
  /// The time that the log gives the last record.
  [[nodiscard]] Time logged_time() const { return logged_; }

  /// For records whose time matters to within the grain, and must read as no earlier than `not_before`.
  history::Writer& timed(Time not_before = Time::min()) {
    if (batch_.empty() || logged_ < std::min(not_before, now_) || logged_ <= now_ - history::clock_grain) {
      logged_ = now_;
      batch_.clock(now_);
    }
    return batch_;
  }

  template <class Note>
  void note(const Note& note) {
    timed(now_).note(note);
  }

 private:
  history::Writer& batch_;
  Time now_;
  Time logged_ = Time::min();
};

}  // namespace tw::order
