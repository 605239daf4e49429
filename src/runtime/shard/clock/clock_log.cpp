#include "shard/clock/clock_log.hpp"

namespace tw::shard {

ClockLog::ClockLog(const LeaderParts& parts, order::Engine& engine, skew::AnchorBook& anchors,
                   HostClock& clock, Time logged)
    : parts_(parts),
      engine_(engine),
      clock_(clock),
      watch_(clock.watch()),
      ages_(parts, anchors, clock, logged),
      stalls_(watch_.stalls()) {
  // If that stall cost it the shard, this is its first chance to say so.
  log(watch_.worst_stall());
}

void ClockLog::log(history::Stall stall) {
  if (stall.length() > history::hold_tolerance) parts_.note(stall);
}

void ClockLog::update() {
  ages_.update();
  history::Bearing bearing = watch_.bearing();
  // A stopped shard's log stays still.
  const std::optional<Tag>& stop = parts_.state.stop;
  if (!stop || parts_.engine.now() <= stop->time) {
    if (parts_.state.has_leeway) shift_ = bearing.shift;
    if (std::exchange(stalls_, watch_.stalls()) != stalls_) log(watch_.last_stall());
  }
  bearing.shift = shift_;
  engine_.set_bearing(bearing);
  engine_.set_stall(stall());
}

history::Stall ClockLog::stall() const {
  const history::Stall worst = watch_.worst_stall();
  const bool catching_up = watch_.local() - worst.until < worst.length();
  return catching_up ? worst : watch_.last_stall();
}

history::Passage ClockLog::passage(WorkerAddress from, Time sent) const {
  return {.sender = from.node,
          .sent = sent,
          .arrived = watch_.local(),
          .offset = watch_.offset_to(from),
          .crossing = parts_.spec.hop / 2,
          .stall = stall()};
}

}  // namespace tw::shard
