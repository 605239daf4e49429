#include "client/federation_clock.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

/// Two clocks drift apart by one part in this many at most, which is NTP's own limit.
constexpr int drift_one_in = 2'000;
/// As much as the nodes' own clocks may differ by default.
constexpr Duration tolerance = 5ms;
/// Programs make tags of `now`, so it stands still through a correction up to this size, and does not fall.
constexpr Duration longest_standstill = 1s;
/// Several samples of each leader.
constexpr Duration lead_lasts = 1s;
constexpr std::size_t most_falls = 64;
/// A shard whose log is further ahead of its node's time does not wait for that, but makes it leap.
constexpr Duration longest_wait_for_log = 5s;
/// The nodes go on making tags after the last sample, until the next is due.
constexpr Duration unsampled = 500ms;

/// If the time went on from a log that ends early, other shards have later tags from before the fall.
Time last_tag_before(const auto& fall) {
  const auto& [least, most, as_of] = fall.before;
  if (fall.through >= as_of + least) return fall.through;
  return std::min(as_of + most + unsampled, fall.through + longest_wait_for_log);
}

}  // namespace

FederationClock::Bounds FederationClock::Bounds::at(Duration boot) const {
  const Duration drift = abs(boot - as_of) / drift_one_in;
  return {least - drift, most + drift, boot};
}

bool FederationClock::Reading::is_wrong() const {
  return host < earliest - tolerance || host > latest + tolerance;
}

void FederationClock::take(const ClockSample& sample) {
  Bounds told = Bounds{sample.told - sample.doubt - sample.heard, sample.told + sample.doubt - sample.asked,
                       sample.asked}
                    .at(sample.heard);
  const std::scoped_lock lock(mutex_);
  const Bounds known = bounds_.value_or(told).at(sample.heard);
  // If they cannot both be true, the federation's clock has been set.
  if (known.least <= told.most && told.least <= known.most) {
    told.least = std::max(told.least, known.least);
    told.most = std::min(told.most, known.most);
  } else {
    note_setting(known, told);
  }
  bounds_ = told;
  note_lead(sample);
  for (const protocol::EarlierLead& lead : sample.earlier_leads) note_earlier_lead(lead, sample.lead);
}

void FederationClock::succeed(const FederationClock& earlier) {
  const std::scoped_lock lock(mutex_, earlier.mutex_);
  given_ = earlier.given_;
  for (const Fall& fall : std::exchange(falls_, earlier.falls_)) note_fall(fall);
  earlier_times_.insert(earlier.earlier_times_.begin(), earlier.earlier_times_.end());
}

void FederationClock::note_earlier_lead(const protocol::EarlierLead& lead, Duration leaders_lead) {
  // One that is further ahead is told again once the time has leapt.
  if (lead.through > bounds_->as_of + bounds_->most + longest_wait_for_log) return;
  const bool known = lead.by != forever;
  earlier_times_[{lead.through, lead.after}] = {bounds_->ahead_by(known ? leaders_lead + lead.by : 0ns),
                                                known};
  if (earlier_times_.size() <= most_falls) return;
  const auto oldest = earlier_times_.extract(earlier_times_.begin());
  auto next = earlier_times_.extract(earlier_times_.begin());
  Bounds& bounds = next.mapped().bounds;
  bounds.most = std::max(bounds.most, oldest.mapped().bounds.at(bounds.as_of).most);
  next.mapped().known &= oldest.mapped().known;
  next.key().second = std::min(next.key().second, oldest.key().second);
  earlier_times_.insert(std::move(next));
}

void FederationClock::note_lead(const ClockSample& sample) {
  if (sample.lead >= lead_ || sample.heard >= led_at_ + lead_lasts) {
    const Duration lead = std::max(sample.lead, Duration{});
    // Its messages may still be held.
    if (led_ && lead < lead_ - tolerance) note_fall({*led_, sample.heard + bounds_->most, sample.heard});
    if (lead < lead_) led_.reset();
    lead_ = lead;
    led_at_ = sample.heard;
  }
  if (sample.lead <= tolerance) return;
  const Bounds told = bounds_->ahead_by(sample.lead);
  const Bounds before = led_.value_or(told);
  led_ = {std::max(told.least, before.least), std::max(told.most, before.most), told.as_of};
}

void FederationClock::note_setting(const Bounds& known, const Bounds& told) {
  const Time now = told.as_of + told.most;
  if (told.least > known.most) {
    // A node that has just started tells its wall clock, until it has found its logs ahead of that.
    for (Fall& fall : falls_) {
      if (fall.through >= fall.before.as_of + fall.before.least) continue;
      // They cannot be past where the old time would have been by then.
      fall.through = std::min(now, fall.noticed + fall.before.at(fall.noticed).most);
    }
  } else if (told.most < known.least - tolerance) {
    note_fall({bounds_->ahead_by(lead_), now, told.as_of});
  }
}

void FederationClock::note_fall(const Fall& fall) {
  falls_.push_back(fall);
  if (falls_.size() <= most_falls) return;
  const Fall oldest = falls_.front();
  falls_.pop_front();
  Fall& next = falls_.front();
  next.before.most = std::max(next.before.most, oldest.before.at(next.before.as_of).most);
  next.through = std::max(last_tag_before(next), last_tag_before(oldest));
}

FederationClock::Reading FederationClock::read() const {
  // The thread may be interrupted between any two readings.
  const Duration before = host_.boot();
  const Time host = host_.wall();
  const Duration after = host_.boot();
  const Bounds bounds = bounds_.value().at(after);
  return {host, before + bounds.least, after + bounds.most};
}

Time FederationClock::latest(Time tagged) const {
  const std::scoped_lock lock(mutex_);
  const Duration boot = host_.boot();
  Duration most = bounds_.value().at(boot).most + lead_;
  for (const Fall& fall : falls_) {
    if (tagged <= last_tag_before(fall)) most = std::max(most, fall.before.at(boot).most);
  }
  for (auto earlier = earlier_times_.lower_bound({tagged, Time::min()}); earlier != earlier_times_.end();
       ++earlier) {
    if (tagged <= earlier->first.second) continue;
    if (!earlier->second.known) return forever;
    most = std::max(most, earlier->second.bounds.at(boot).most);
  }
  return boot + most;
}

Time FederationClock::earliest() const {
  const std::scoped_lock lock(mutex_);
  return read().earliest;
}

Time FederationClock::now() {
  const std::scoped_lock lock(mutex_);
  const Reading reading = read();
  // Of the times that it may be, only the latest makes no command look younger than it is.
  const Time now = reading.is_wrong() ? reading.latest : reading.host;
  for (Time given = given_->load();;) {
    const Time next = now <= given && given - now < longest_standstill ? given + 1ns : now;
    if (given_->compare_exchange_weak(given, next)) return next;
  }
}

ClockCheck FederationClock::check() const {
  const std::scoped_lock lock(mutex_);
  const Reading reading = read();
  const Duration doubt = (reading.latest - reading.earliest) / 2;
  return {.ahead = reading.host - (reading.earliest + doubt), .doubt = doubt, .wrong = reading.is_wrong()};
}

}  // namespace tw::client
