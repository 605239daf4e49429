#pragma once

#include <functional>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::os {

/// Decides when a real-time thread rests, so that it does not starve the normal ones. Those take calls, run
/// bulk shards, see a stop through, and hold locks that it needs.
///
/// Many threads can fill a host though each of them sleeps often. Whatever one gave up alone, the others
/// would take. So they all rest at the same moments of the host's clock, in a *gap*, while normal threads
/// starve.
class Governor {
 public:
  struct Host {
    /// How long in all a normal thread has waited for a processor. Each call wakes it again.
    std::function<Duration()> normal_waited;
    /// As `time_kept_waiting`.
    std::function<Duration()> kept_waiting;
    /// As `idle_time`.
    std::function<Duration()> idle_time;
  };

  explicit Governor(Host host) : host_(std::move(host)) {}

  /// Accounts for one round of the thread's loop, whose sleep has ended at the monotonic time `now`. Returns
  /// the rest that is to be taken before the next.
  Duration account(Duration working, Duration sleeping, Duration now);
  /// A rest took that much longer than it was to.
  void credit(Duration overslept) { owed_rest_ -= overslept; }
  /// Normal threads starve, and this one is short of a processor too.
  [[nodiscard]] bool is_host_full() const { return sums_.at < full_until_; }

 private:
  /// Running totals.
  struct Sums {
    Duration at{};
    Duration sleeping{};
    Duration normal_waited{};
    Duration kept_waiting{};
    Duration idle{};  // It is brought up to date only while normal threads starve.
  };

  void review(Duration now);

  Host host_;
  Sums sums_;
  Sums at_review_;
  Duration worked_since_look_{};
  Duration owed_rest_{};
  Duration gaps_until_{};
  Duration full_until_{};
  bool has_a_part_ = false;  // In filling the host, at the last review.
};

}  // namespace tw::os
