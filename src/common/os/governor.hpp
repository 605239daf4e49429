#pragma once

#include <functional>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::os {

/// Decides when a real-time thread rests, so that threads of normal priority are not starved. Those take
/// calls, run bulk shards, see a stop through, and hold locks that real-time threads need.
///
/// Many threads can fill a host though each of them sleeps often, and one that gave up its priority there
/// would get no time at all. So each keeps it, and works for a *share* of its time at most. That falls while
/// normal threads wait, so the busiest threads of all processes yield first.
class Governor {
 public:
  struct Host {
    /// How long a normal thread waits for a processor at present.
    std::function<Duration()> normal_wait;
    /// As `time_kept_waiting`.
    std::function<Duration()> kept_waiting;
  };

  explicit Governor(Host host) : host_(std::move(host)) {}

  /// Accounts for one round of the thread's loop. Returns the rest that is to be taken now.
  Duration account(Duration working, Duration sleeping);
  /// A rest took that much longer than it was to.
  void credit(Duration overslept);
  /// Whether real-time threads have lately had to yield to normal ones.
  [[nodiscard]] bool is_host_full() const;

 private:
  static constexpr double whole_share = 16.0 / 17;

  void end_window();

  Host host_;
  double share_ = whole_share;
  Duration owed_rest_{};
  Duration working_{};  // These two are of this window.
  Duration elapsed_{};
  Duration waited_{};  // Before it.
};

}  // namespace tw::os
