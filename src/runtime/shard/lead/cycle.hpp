#pragma once

// A wake-up, a visit and an entry each cost much the same for one tag as for a hundred. So a leader works in
// cycles: it lets through the tags that are due, runs them, and seals one entry.
//
// A cycle is only as long as pays. After one with a single tag, the next may begin at once, so a chain or a
// lone request never waits. Many tags make it longer, and it ends before any work in it runs out of slack.
//
// Each slot of a grid has one entry. Others are rationed unless a client waits, and a shard that is behind
// gets none, so lateness cannot multiply the entries. See journal/grid.md.

#include "model/shard_spec.hpp"
#include "order/state.hpp"
#include "order/urgency.hpp"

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
  /// `tags`: how many different ones the shard has had since the last ended. `is_behind`: work is left.
  void end(int tags, bool is_behind);

  /// Of an open batch that somebody waits for.
  struct Demand {
    order::LatestStarts starts;
    Index uncommitted = 0;
    bool client_waits = false;
    bool is_slow = false;  // An entry has been on its way for over a hop.
  };
  [[nodiscard]] Duration seal_at(const Demand& demand) const;
  /// That batch is about to be sealed. It uses up its slot, or some of the ration.
  void charge(const Demand& demand, Duration now);
  void sealed(Duration now);
  [[nodiscard]] Duration sealed_at() const { return sealed_at_; }

 private:
  enum class Phase : std::uint8_t { running, ended, sealed };
  /// Its timers, and those of other shards that send to it. They come whatever the shard does, so a wait is
  /// sure to gather them.
  enum class Ticks : std::uint8_t { few, many_together, many_apart };

  [[nodiscard]] static Ticks ticks_of(const ShardSpec& spec);
  [[nodiscard]] Duration length(Index uncommitted) const;
  [[nodiscard]] Duration ends_at(Index uncommitted) const;
  [[nodiscard]] Duration on_grid_at(const Demand& demand) const;
  /// If there were no ration.
  [[nodiscard]] Duration wanted_at(const Demand& demand) const;
  /// Between shared ticks, work trickles in from other shards. Until then it may wait to ride on a later
  /// entry.
  [[nodiscard]] Duration may_wait_until(Duration latest_start) const;

  const order::State& state_;
  const Ticks ticks_ = ticks_of(state_.spec);
  bool knows_slack_ = false;
  Duration least_slack_{};
  Duration longest_{};
  Phase phase_ = Phase::ended;
  Duration began_ = Duration::min();
  /// From `began_` to the next multiple of `longest_` in local time. Busy shards keep to those, so that they
  /// share their thread's wake-ups, and each has its senders' last cycle when it begins its own.
  Duration to_grid_{};
  int tags_ = 0;
  bool is_behind_ = false;
  Duration sealed_at_ = Duration::min();
  Duration next_slot_ = Duration::min();   // The first with no entry.
  Duration haste_from_ = Duration::min();  // When the ration next allows an entry off the grid.
};

}  // namespace tw::shard
