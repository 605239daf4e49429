#include "skew/peer_clock.hpp"

namespace tw::skew {
namespace {

/// Beacons are rounded.
constexpr Duration rounding = std::chrono::microseconds{1};

}  // namespace

std::optional<Duration> PeerClock::Floor::at(Duration now) const {
  return level ? std::optional{*level - drift_in(now - since)} : std::nullopt;
}

void PeerClock::Floor::raise(Duration to, Duration as_of, Duration now) {
  const Floor offered{to - rounding, as_of};
  if (offered.at(now) >= at(now)) *this = offered;
}

void PeerClock::narrow(const Beacon& beacon, Duration now) {
  theirs_.raise(beacon.steady - now, now, now);
  // The peer's figure has been ageing since it was sent, which was no earlier than this.
  if (beacon.least_lead) ours_.raise(*beacon.least_lead, beacon.steady + *beacon.least_lead, now);
}

void PeerClock::hear(const Beacon& beacon, Duration now) {
  if (beacon.boot != latest_.boot) *this = {};
  narrow(beacon, now);
  if (is_contradictory(now)) {
    // One of the hosts was booted or suspended, or is slewing hard. What the peer says may date from before.
    *this = {};
    narrow(beacon, now);
    if (is_contradictory(now)) ours_ = {};
  }
  if (beacon.steady < latest_.steady) return;
  latest_ = beacon;
  heard_at_ = now;
}

std::optional<Duration> PeerClock::least_lead(Duration now) const { return theirs_.at(now); }

history::Offset PeerClock::lead(Duration now) const {
  const std::optional<Duration> theirs = theirs_.at(now);
  const std::optional<Duration> ours = ours_.at(now);
  if (!theirs || !ours) return {};
  return {(*theirs - *ours) / 2, -(*theirs + *ours) / 2};
}

}  // namespace tw::skew
