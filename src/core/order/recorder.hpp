#pragma once

#include <algorithm>
#include <optional>

#include "history/batch.hpp"
#include "history/room.hpp"
#include "order/aftermath.hpp"
#include "order/mishaps.hpp"

namespace tw::order {

/// The part of its shard's last stall or takeover for which a message has waited.
struct Unheard : history::Stall {
  bool in_aftermath = false;
};

/// The engine's view of local time, and the batch that it writes. Time is logged only when a record needs it.
class Recorder {
 public:
  Recorder(history::Writer& batch, Time now) : batch_(batch), started_(now), now_(now), read_(now) {}

  /// A step backwards is ignored: time stands still until the clock has caught up.
  void set_time(Time now) { now_ = std::max(now_, read_ = now); }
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

  [[nodiscard]] bool has_room() const { return batch_.size() < room_; }
  /// Whether what has yet to be written would fill the batch.
  void set_full(bool full) { room_ = full ? 0 : history::batch_bytes_for_work; }
  [[nodiscard]] const history::Writer& batch() const { return batch_; }

  template <class Note>
  void note(const Note& note) {
    timed(now_).note(note);
  }

  /// For a timeout or an overrun, which must be placed on the cluster's timeline.
  template <class Note>
  void note_late(const Note& note) {
    timed(now_);
    state_bearing();
    batch_.note(note);
    mishaps_.add(note, now_);
  }
  /// How a message that arrives now got here.
  [[nodiscard]] history::Passage passage() const { return passage_.value_or(from_nearby(now_)); }
  /// For a message that was waiting when this leader began.
  [[nodiscard]] history::Passage inherited_passage() const { return from_nearby(started_); }
  /// Call for each message that arrives, with its tag.
  Unheard unheard(Time tag) {
    if (!passage_ && now_ - stall_.until >= stall_.length()) [[likely]]
      return {};
    return part_of_outage(tag);
  }
  /// Adds the verdict and its evidence. `wait` is the input's before the `shift`.
  void note_tardy(history::Tardy tardy, Duration wait, Duration shift, Duration leeway);

  /// Returns true if the shift has changed. That is logged at once.
  bool set_bearing(const history::Bearing& bearing);
  [[nodiscard]] Duration shift() const { return bearing_.shift; }
  void set_passage(const std::optional<history::Passage>& passage) {
    passage_ = passage;
    passage_stated_ = false;
  }
  void set_stall(history::Stall stall) { stall_ = stall; }
  [[nodiscard]] const Mishaps& mishaps() const { return mishaps_; }

 private:
  static history::Passage from_nearby(Time time) {
    return {.sent = time, .arrived = time, .offset = {{}, {}}};
  }
  /// Logs it, unless the batch has one that still holds.
  void state_bearing();
  Unheard part_of_outage(Time tag);

  history::Writer& batch_;
  std::size_t room_ = history::batch_bytes_for_work;
  Time started_;
  Time now_;
  Time read_;  // Behind `now_` after a step backwards.
  Time logged_ = Time::min();
  history::Bearing bearing_;
  Duration stated_offset_{};
  std::uint64_t stated_in_ = 0;  // The batch's run.
  std::optional<history::Passage> passage_;
  bool passage_stated_ = false;
  history::Stall stall_;
  Aftermath after_stall_;
  Mishaps mishaps_;
};

}  // namespace tw::order
