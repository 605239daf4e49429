#include "client/alarm.hpp"

namespace tw::client {

bool Alarms::ring_due(Instant now) {
  return timetable_.ring_due(now.time_since_epoch(), [](const Alarm& alarm) { alarm.ring_(); });
}

void Alarms::wake_in_time() {
  if (timetable_.earliest() >= wakes_at_ || !timer_) return;
  wakes_at_ = timetable_.earliest();
  timer_->expires_at(Instant{wakes_at_});
  timer_->async_wait([this](boost::system::error_code cancelled) {
    if (cancelled) return;
    wakes_at_ = forever;
    if (!rings_itself_) return;
    ring_due(steady_now());
    wake_in_time();
  });
}

}  // namespace tw::client
