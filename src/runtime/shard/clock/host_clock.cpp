#include "shard/clock/host_clock.hpp"

#include "order/sleep_in_calls.hpp"

namespace tw::shard {
namespace {

using std::chrono::abs;

constexpr Duration simultaneous = std::chrono::microseconds{10};

}  // namespace

HostClock::HostClock(Clock& clock, skew::NodeClock& node, WorkerAddress self)
    : clock_(clock),
      node_(node),
      read_(clock.local()),
      setting_(read_ - clock.monotonic()),
      mark_(read_),
      busy_at_mark_(clock.busy()),
      watch_(self, read_ - setting_, read_) {}

void HostClock::steer(Duration now, bool leads) {
  const Duration before = std::exchange(correction_, node_.steer(now, setting_, leads));
  // So that the next reading takes stock, though the wall clock shows nothing.
  if (abs(correction_ - before) > noticeable) read_ = Time::min() / 2;
  watch_.set_setting(setting_, correction_);
  regained_ = std::max({regained_, setting_ + correction_, node_.setting_ahead()});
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
    watch_.set_time(after);
    if (stepped || exact) setting_ = wall - after;
    stepped ? steer(after) : watch_.set_setting(setting_, correction_);
    return watch_;
  }
}

std::vector<skew::Alarm> HostClock::review(bool leads) {
  skew::ClockWatch& watch = wound_watch();
  if (auto dissent = node_.dissent(monotonic(), setting_)) watch.hear(std::move(*dissent));
  std::vector<skew::Alarm> alarms = watch.review();
  if (const std::vector<skew::Sighting> seen = watch_.take_sightings(); !seen.empty()) node_.hear(seen);
  const bool led = std::exchange(leads_, leads);
  steer(monotonic(), leads || led);
  if (leads != led) node_.count_leader(leads);
  return alarms;
}

void HostClock::keep_up_with(const ShardSpec& shard, Time logged) {
  const Duration now = monotonic();
  logs_ahead_.erase(shard.id);
  if (logged > now + setting_ + correction_ + shard.max_skew) logs_ahead_[shard.id] = logged;
  node_.keep_up_with(logged, now);
  steer(now);
  if (is_corrected(shard) || logged > now + setting_ + correction_ + shard.max_skew)
    ages_.doubt_log(shard.id, logged);
  if (inherited_.empty()) regained_ = setting_ + correction_;
  inherited_.try_emplace(shard.id, logged);
}

std::optional<history::Lead> HostClock::lost_since_last_process(const ShardSpec& shard) const {
  const auto found = inherited_.find(shard.id);
  // With other copies, a peer has heard each leader.
  if (found == inherited_.end() || shard.copies.size() > 1 ||
      node_.last_setting() <= regained_ + shard.max_skew + skew::record_grain)
    return std::nullopt;
  return history::Lead{found->second, node_.last_setting() - regained_};
}

std::optional<Time> HostClock::log_ahead(ShardId shard) const {
  const auto found = logs_ahead_.find(shard);
  return found == logs_ahead_.end() ? std::nullopt : std::optional{found->second};
}

void HostClock::hear(const ShardSpec& shard, ShardId from, const history::Passage& passage,
                     ByteView messages) {
  ages_.hear(shard, from, passage, messages, setting_ + correction_, lead(), is_corrected(shard));
}

HostClock::Lag HostClock::lag_of(const ShardSpec& shard, const InputSpec& input, Time tagged, Time now,
                                 Duration lead) const {
  const MessageAges::Origin origin = ages_.origin_of(shard, input, tagged);
  const Duration own = setting_ + correction_;
  const Duration behind = std::max(own, node_.setting_ahead()) - own;
  const Duration by_sender = now + (std::max(own, origin.setting) - own) - tagged;
  return {std::max(by_sender, later_by(now + behind - tagged, lead)), origin.age_unknown};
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
  const Duration lost = now - mark_ - (busy - busy_at_mark_) - may_sleep_;
  const Duration slept{order::sleep_in_calls.exchange(0, std::memory_order_relaxed)};
  if (lost > noticeable) {
    lost_ += lost;
    slept_ += std::min(slept, lost);
  }
  mark_ = now;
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
