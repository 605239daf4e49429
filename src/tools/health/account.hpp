#pragma once

#include "health/limits.hpp"
#include "protocol/standing.hpp"

namespace tw::health {

/// What one federate with a budget has released, and what it has failed to.
class Account {
 public:
  /// `period` is that of its timer or its sender's, and `upstream_period` that of one further up. Either may
  /// be zero. An input that is silent for over `silence` is stalled.
  Account(Duration within, Duration period, Duration upstream_period, Duration silence)
      : within_(within), period_(period), upstream_period_(upstream_period), silence_(silence) {}

  void set_limits(Duration within, Duration silence) { within_ = within, silence_ = silence; }

  /// Returns false if that work was already written off.
  bool release(Time tag, Duration lag) {
    if (tag > shown_.last && releases_++ == 0) first_tag_ = tag;
    shown_.add(tag);
    if (lag <= within_) [[likely]] {
      missing_since_ = forever;
    } else {
      miss(tag + lag);
    }
    return tag > written_off_;
  }

  /// Takes up what the log shows, which goes back further than this leader.
  void learn(const history::Beat& logged) {
    if (logged.period() > Duration{} && logged.last >= shown_.last) shown_ = logged;
  }
  /// The first tag at which it owes work; `forever` if, for all that is known, it is only idle.
  [[nodiscard]] Time first_owed(const protocol::Owing& owing, Time now) const;
  /// Gives up on the work from `first` on that is past the budget. Returns how much of that is news.
  std::uint64_t write_off(Time first, Time now);
  void recall_write_off(Time through) { written_off_ = std::max(written_off_, through); }
  [[nodiscard]] Time written_off() const { return written_off_; }

  [[nodiscard]] Duration within() const { return within_; }
  /// Nothing of its work has been on time since then. `forever` if its last was.
  [[nodiscard]] Time missing_since() const { return missing_since_; }
  [[nodiscard]] Time missed_at() const { return missed_at_; }
  /// Its run of misses has lasted, and goes on.
  [[nodiscard]] bool keeps_missing(Time now) const;

 private:
  void miss(Time now) {
    missing_since_ = std::min(missing_since_, now);
    missed_at_ = now;
  }
  /// The plan's period, or else the one that its tags have shown. Zero if there is neither.
  [[nodiscard]] Duration beat() const;

  Duration within_{};
  Duration period_{};
  Duration upstream_period_{};
  Duration silence_{};
  Time first_tag_{};
  history::Beat shown_;
  std::uint64_t releases_ = 0;
  Time written_off_ = Time::min();
  Time missing_since_ = forever;
  Time missed_at_ = Time::min();
};

}  // namespace tw::health
