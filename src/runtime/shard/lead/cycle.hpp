#pragma once

// A wake-up, a visit and an entry each cost much the same for one tag as for a hundred. So a leader works in
// cycles: it lets through the tags that are due, runs them, and seals one entry.
//
// A cycle is only as long as pays. After one with a single tag, the next may begin at once, so a chain or a
// lone request never waits. Many tags make it longer, up to a share of the shard's slack.

#include "model/shard_spec.hpp"
#include "order/state.hpp"
#include "order/variety.hpp"

namespace tw::shard {

/// All times are on the monotonic clock, except where one is called local.
class Cycle {
 public:
  explicit Cycle(const order::State& state) : state_(state) {}
  /// Maxwaits are about to change.
  void forget_slack() { knows_slack_ = false; }

  /// The earliest time for the next one. `uncommitted`: the entries that are on their way.
  [[nodiscard]] Duration next_at(Index uncommitted) const;
  [[nodiscard]] bool is_running() const { return phase_ == Phase::running; }
  void begin(Duration now, Time local);
  /// It must end even though there is work left.
  [[nodiscard]] bool is_overlong(Duration now) const { return now >= began_ + longest_; }
  void end(const order::Variety& variety);

  /// When to seal an entry that somebody waits for, and whose most pressing record has that much slack left.
  [[nodiscard]] Duration seal_at(Duration now, Duration slack, Index uncommitted) const;
  void sealed(Duration now);
  [[nodiscard]] Duration sealed_at() const { return sealed_at_; }

 private:
  enum class Phase : std::uint8_t { running, ended, sealed };

  const order::State& state_;
  bool knows_slack_ = false;
  Duration longest_{};
  Phase phase_ = Phase::ended;
  Duration began_ = Duration::min();
  /// From `began_` to the next multiple of `longest_` in local time. Busy shards keep to those, so that they
  /// share their thread's wake-ups, and each has its senders' last cycle when it begins its own.
  Duration to_grid_{};
  order::DistinctTimes ticks_;  // Since the last such multiple.
  Duration length_{};
  Duration sealed_at_ = Duration::min();
  Duration may_hurry_at_ = Duration::min();
};

}  // namespace tw::shard
