#include "order/recorder.hpp"

#include "skew/verdict.hpp"

namespace tw::order {

bool Recorder::set_bearing(const history::Bearing& bearing) {
  if (std::exchange(bearing_, bearing).shift == bearing.shift) return false;
  stated_in_ = 0;
  timed(now_);
  state_bearing();
  return true;
}

void Recorder::state_bearing() {
  history::Bearing stated = bearing_;
  stated.offset.value -= now_ - read_;
  if (stated_in_ == batch_.run() &&
      std::chrono::abs(stated.offset.value - stated_offset_) < history::clock_grain)
    return;
  stated_in_ = batch_.run();
  stated_offset_ = stated.offset.value;
  stated.offset.bound = later_by(stated.offset.bound, history::clock_grain);
  batch_.note(stated);
}

Unheard Recorder::part_of_outage(Time tag) {
  // Only a shard says when its message was ready. Any other is taken to have been punctual.
  const Time ready = passage_ ? std::max(tag, passage_->sent - passage_->offset.value) : tag;
  // When the last leader ended is not known, so a backlog after a takeover may be that of a sender's own cut.
  if (passage_ && ready < started_ && stall_.until <= started_) return {{ready, started_}};
  const history::Stall part{std::max(stall_.from, ready), std::min(stall_.until, now_)};
  if (now_ - stall_.until >= stall_.length() || part.from >= part.until) return {};
  return {part, passage_ && after_stall_.prolong(part.until, now_)};
}

void Recorder::note_tardy(history::Tardy tardy, Duration wait, Duration shift, Duration leeway) {
  const history::Passage passage = this->passage();
  tardy.verdict = skew::judge({tardy.intended.time, wait, shift, leeway, started_}, passage);
  timed();
  state_bearing();
  if (!passage_ || !std::exchange(passage_stated_, true)) batch_.note(passage);
  batch_.note(tardy);
  mishaps_.add(tardy, now_);
}

}  // namespace tw::order
