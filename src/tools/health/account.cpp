#include "health/account.hpp"

#include "model/timing.hpp"

namespace tw::health {

Duration Account::beat() const { return period_ > Duration{} ? period_ : shown_.period(); }

Time Account::first_owed(const protocol::Owing& owing, Time now) const {
  if (owing.certain) return owing.since;
  if (shown_.period() == Duration{}) return later_by(owing.since, silence_) < now ? owing.since : forever;
  return Rhythm{Tag{shown_.last + shown_.gap}, shown_.gap}.next_from(Tag{owing.since}).time;
}

std::uint64_t Account::write_off(Time first, Time now) {
  if (later_by(first, within_) >= now) return 0;
  Duration pace = beat();
  // How much waits behind an event that no timer drives is not known, so it is taken to be the usual.
  if (pace == Duration{} && releases_ > 0)
    pace = (std::max(first, shown_.last) - first_tag_) / static_cast<std::int64_t>(releases_);
  if (pace == Duration{}) pace = upstream_period_;
  if (pace == Duration{}) pace = forever;
  const auto ticks_through = [&](Time time) { return time < first ? 0 : (time - first) / pace + 1; };
  const Time through = now - within_;
  const std::int64_t fresh = ticks_through(through) - ticks_through(written_off_);
  miss(now);
  if (fresh <= 0) return 0;
  written_off_ = first + (ticks_through(through) - 1) * pace;
  return static_cast<std::uint64_t>(fresh);
}

bool Account::keeps_missing(Time now) const {
  return later_by(missing_since_, lasting) <= missed_at_ && now < later_by(missed_at_ + grace, beat());
}

}  // namespace tw::health
