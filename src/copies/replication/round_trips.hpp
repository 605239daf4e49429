#pragma once

#include <boost/circular_buffer.hpp>

#include "replication/messages.hpp"

namespace tw::replication {

/// One end of the exchange between a feeder and an intake. A message shows how far its sender had heard us,
/// so a peer that is slow or deaf is found out in either direction, on our own clock alone.
class RoundTrips {
 public:
  Stamps stamp(Duration now, Duration overslept) {
    if (!unanswered_.full()) unanswered_.push_back(now);
    return {.sent = now, .heard = heard_.sent, .waited = now - heard_at_, .overslept = overslept};
  }

  void hear(Stamps stamps, Duration now) {
    heard_ = stamps;
    heard_at_ = now;
    while (!unanswered_.empty() && unanswered_.front() <= stamps.heard) unanswered_.pop_front();
  }

  /// When we sent the oldest message that the peer is not known to have had; `now` if there is none.
  [[nodiscard]] Duration answered_until(Duration now) const {
    return unanswered_.empty() ? now : unanswered_.front();
  }

  /// The time that the latest answer and its question spent on the way.
  [[nodiscard]] Duration latest() const { return heard_at_ - heard_.heard - heard_.waited; }

 private:
  /// Leaving some out only makes the peer look quicker.
  static constexpr std::size_t most_kept = 64;

  boost::circular_buffer<Duration> unanswered_{most_kept};
  Stamps heard_;
  Duration heard_at_{};
};

}  // namespace tw::replication
