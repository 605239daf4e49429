#pragma once

// A node reads its clock between a request and its answer. That bounds the federation's time from both sides,
// however the delay is divided between the two ways. The boot clock carries the bounds forward, so a step of
// this host's wall clock shows at once.

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "os/system_clock.hpp"
#include "protocol/client_messages.hpp"
#include "tagwarden/client.hpp"

namespace tw::client {

struct ClockSample {
  Duration asked{};  // These two are boot times.
  Duration heard{};
  Time told{};
  Duration doubt{};  // The node's own, either way.
  Duration lead{};   // Of the node's own time, in which it makes tags, over `told`.
  std::vector<protocol::EarlierLead> earlier_leads;
};

/// What a client knows of the federation's time. Any thread may call it, once it has had a sample.
class FederationClock {
 public:
  struct Host {
    std::function<Time()> wall;  // From the origin.
    std::function<Duration()> boot = boot_time;
  };

  explicit FederationClock(Host host) : host_(std::move(host)) {}

  void take(const ClockSample& sample);
  /// Goes on from the clock of the generation before: `now` does not fall, and old tags keep their ages.
  void succeed(const FederationClock& earlier);

  /// The latest that it can be, here or at any leader that it has lately heard.
  /// With `tagged`, it goes by the time in which that tag was made, which may have fallen since. It is
  /// `forever` if nobody knows by how much.
  [[nodiscard]] Time latest(Time tagged = forever) const;
  /// The earliest that it can be, so no client's `latest` is before it.
  [[nodiscard]] Time earliest() const;
  /// The host's clock, unless that is wrong.
  Time now();
  [[nodiscard]] ClockCheck check() const;

 private:
  /// On the federation's time less the boot time.
  struct Bounds {
    Duration least{};
    Duration most{};
    Duration as_of{};

    [[nodiscard]] Bounds at(Duration boot) const;
    [[nodiscard]] Bounds ahead_by(Duration lead) const { return {least + lead, most + lead, as_of}; }
  };

  struct Reading {
    Time host{};
    Time earliest{};
    Time latest{};

    [[nodiscard]] bool is_wrong() const;
  };

  /// The time has lost ground against the boot clock, as when it goes on from the logs after an outage. Or a
  /// leader's has, that was ahead.
  struct Fall {
    Bounds before;
    Time through{};      // Tags up to this may be from before it.
    Duration noticed{};  // A boot time.
  };

  /// The time in which a leader made some tags, if that was ahead of its present one.
  struct EarlierTime {
    Bounds bounds;
    bool known = true;
  };

  [[nodiscard]] Reading read() const;
  void note_setting(const Bounds& known, const Bounds& told);
  void note_lead(const ClockSample& sample);
  void note_earlier_lead(const protocol::EarlierLead& lead, Duration leaders_lead);
  void note_fall(const Fall& fall);

  Host host_;
  mutable std::mutex mutex_;
  std::optional<Bounds> bounds_;
  std::deque<Fall> falls_;
  std::map<std::pair<Time, Time>, EarlierTime> earlier_times_;  // By `through` and `after`.
  Duration lead_{};                                             // The greatest of late,
  Duration led_at_{};                                           // and when it was seen.
  std::optional<Bounds> led_;  // The latest time of the leaders that are ahead, as of the last sample of any.
  /// Shared with successors, since other threads may still read this clock.
  std::shared_ptr<std::atomic<Time>> given_ = std::make_shared<std::atomic<Time>>(Time::min());
};

}  // namespace tw::client
