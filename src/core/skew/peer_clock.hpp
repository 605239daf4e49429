#pragma once

// How far one peer's clock is from ours.
//
// No frame arrives before it was sent, so each one puts a floor under the peer's lead, and the floor that the
// peer has found for us is our ceiling. The truth lies between them however the delay is split between the
// two directions, which an average of round trips cannot promise.
//
// The limits are kept for the steady clocks, and the wall clocks' settings are added afterwards. Otherwise a
// step backwards would look exactly like a slow network.

#include "history/clocks.hpp"
#include "skew/beacon.hpp"

namespace tw::skew {

/// The most that two steady clocks are taken to drift apart in that time: 500 parts in a million.
constexpr Duration drift_in(Duration time) { return std::max(time, Duration{}) / 2000; }

/// Every `now` is a reading of our steady clock.
class PeerClock {
 public:
  void hear(const Beacon& beacon, Duration now);

  /// What our beacons tell the peer.
  [[nodiscard]] std::optional<Duration> least_lead(Duration now) const;
  /// Of its steady clock over ours.
  [[nodiscard]] history::Offset lead(Duration now) const;
  /// The last beacon that it sent, and when that came.
  [[nodiscard]] const Beacon& latest() const { return latest_; }
  [[nodiscard]] Duration heard_at() const { return heard_at_; }

 private:
  /// A floor that sinks as it ages, so that a newer one replaces it in the end.
  struct Floor {
    std::optional<Duration> level;
    Duration since{};

    [[nodiscard]] std::optional<Duration> at(Duration now) const;
    void raise(Duration to, Duration as_of, Duration now);
  };

  void narrow(const Beacon& beacon, Duration now);
  [[nodiscard]] bool is_contradictory(Duration now) const { return lead(now).bound < Duration{}; }

  Floor theirs_;  // Under the peer's lead.
  Floor ours_;    // Under our lead.
  Beacon latest_{.steady = Duration::min()};
  Duration heard_at_{};
};

}  // namespace tw::skew
