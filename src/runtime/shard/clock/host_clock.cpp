#include "shard/clock/host_clock.hpp"

#include "order/sleep_in_calls.hpp"

namespace tw::shard {
namespace {

using std::chrono::abs;

constexpr Duration simultaneous = std::chrono::microseconds{10};
constexpr Duration between_sharings = std::chrono::milliseconds{100};

}  // namespace

HostClock::HostClock(Clock& clock, skew::NodeClock& node, WorkerAddress self)
    : clock_(clock),
      node_(node),
      read_(clock.local()),
      setting_(read_ - clock.monotonic()),
      mark_(read_),
      steady_at_mark_(read_ - setting_),
      busy_at_mark_(clock.busy()),
      watch_(self, read_ - setting_, read_),
      boots_(node.boot()) {
  read_boot_clock();
}

// If the thread is interrupted between the readings, they only bound the difference.
void HostClock::read_boot_clock() {
  const Duration before = clock_.monotonic();
  const Duration boot = clock_.since_boot();
  suspended_ = std::min(std::max(suspended_, boot - clock_.monotonic()), boot - before);
}

void HostClock::steer(Duration now, bool leads) {
  const Duration before = std::exchange(correction_, node_.steer(now, setting_, leads));
  // So that the next reading takes stock, though the wall clock shows nothing.
  if (abs(correction_ - before) > noticeable) read_ = Time::min() / 2;
  watch_.set_setting(setting_, correction_);
}

skew::ClockWatch& HostClock::wound_watch() {
  // If the thread is interrupted between the readings, their difference only bounds the setting.
  for (int tries_left = 2;; --tries_left) {
    const Duration before = clock_.monotonic();
    const Time wall = clock_.local();
    const Duration after = clock_.monotonic();
    const bool stepped = abs(setting_ - std::clamp(setting_, wall - after, wall - before)) > simultaneous;
    const bool exact = after - before < simultaneous;
    if (stepped && !exact && tries_left > 0) continue;
    watch_.set_time(wound_at_ = after);
    if (stepped || exact) setting_ = wall - after;
    if (stepped) read_boot_clock();
    stepped ? steer(after) : watch_.set_setting(setting_, correction_);
    return watch_;
  }
}

std::vector<skew::Alarm> HostClock::review(bool leads) {
  skew::ClockWatch& watch = wound_watch();
  if (auto dissent = node_.dissent(monotonic(), setting_)) watch.hear(std::move(*dissent));
  std::vector<skew::Alarm> alarms = watch.review();
  if (const std::vector<skew::Sighting> seen = watch_.take_sightings(); !seen.empty()) node_.hear(seen);
  const Duration now = monotonic();
  if (now >= share_at_) {
    share_at_ = now + between_sharings;
    read_boot_clock();
    node_.share(boots_);
  }
  const bool led = std::exchange(leads_, leads);
  steer(now, leads || led);
  if (leads != led) node_.count_leader(leads);
  return alarms;
}

void HostClock::keep_up_with(Time logged) {
  const Duration now = monotonic();
  node_.keep_up_with(logged, now);
  steer(now);
}

std::optional<skew::Beacon> HostClock::beacon_for(WorkerAddress to) {
  std::optional<skew::Beacon> beacon = wound_watch().beacon_for(to);
  if (beacon) {
    beacon->boot = boots_.own();
    beacon->suspended = suspended_;
  }
  return beacon;
}

void HostClock::hear(WorkerAddress from, const skew::Beacon& beacon) {
  const skew::PeerClock& peer = watch_.hear(from, beacon);
  // A beacon that was overtaken has nothing new.
  if (beacon.boot == boots_.own() || beacon.steady != peer.latest().steady) return;
  const Duration now = peer.heard_at();
  const Duration least = peer.least_lead(now).value() + beacon.suspended - suspended_;
  const Duration bound = peer.lead(now).bound;
  boots_.hear({.boot = beacon.boot,
               .node = from.node,
               .least = least,
               .most = bound == forever ? forever : least + 2 * bound,
               .wall = beacon.setting - beacon.correction - beacon.suspended,
               .time = beacon.setting - beacon.suspended,
               .heard_at = now + suspended_});
}

Time HostClock::take_stock(Time wall) {
  const Duration steady = clock_.monotonic();
  if (abs(wall - steady - setting_) > noticeable) {
    wound_watch();
    wall = watch_.local() - correction_;
  } else if (correction_ != Duration{}) {
    steer(steady);
  }
  read_ = wall;
  const Time now = wall + correction_;
  const Duration busy = clock_.busy();
  // A time that is ahead runs slow, and would hide part of a freeze.
  const Duration passed = std::max(now - mark_, steady - steady_at_mark_);
  const Duration lost = passed - (busy - busy_at_mark_) - may_sleep_;
  const Duration slept{order::sleep_in_calls.exchange(0, std::memory_order_relaxed)};
  if (lost > noticeable) {
    lost_ += lost;
    slept_ += std::min(slept, lost);
  }
  mark_ = now;
  steady_at_mark_ = steady;
  busy_at_mark_ = busy;
  may_sleep_ = {};
  return now;
}

Time HostClock::will_sleep(Duration duration) {
  const Time now = take_stock(clock_.local());
  may_sleep_ = duration;
  wound_watch().will_sleep(duration);
  return now;
}

}  // namespace tw::shard
