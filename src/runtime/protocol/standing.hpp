#pragma once

// How a shard stands with the work that it owes.

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "history/beat.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// What keeps a federate from its work.
enum class Obstacle : std::uint8_t {
  input,
  lease,  // An input too, which it may not time out.
  microsteps,
  rehearsal,
  failing_sink,
  quota,
  busy,
  commit,
  stop,
  quarantine,
  no_command,  // A sink with a `command_period`, whose senders go on and write nothing.
};

/// A federate that is behind with its work, or may be.
struct Owing {
  std::uint32_t federate = 0;
  Obstacle obstacle = Obstacle::busy;
  Time since{};               // It has done nothing from this tag time on.
  bool certain = false;       // It has an event then, or a sender's timer ticks then.
  Time held_since = forever;  // If it has an event, when that was first both due and there.
  Duration maxwait = forever;
  std::uint32_t awaited = none;  // A channel.
  history::Beat beat;            // From the log, so every leader has the same.
  bool heard = false;            // The leader is in touch with all its senders' shards.
};

/// Federates of one class that the same obstacle has held for longer than they may wait.
struct Overdue {
  std::string federate_class;
  Obstacle obstacle = Obstacle::busy;
  std::uint32_t count = 0;
  // The rest is of the one that is furthest behind.
  std::string federate;
  Duration behind{};
  std::string source;  // The output that it waits for, if it waits for one.

  std::vector<std::string> sinks;  // All of them that fail or have a `command_period`.
};

/// One budget, in one shard.
struct BudgetStanding {
  std::uint32_t id = 0;  // In Legend::budgets.
  std::string name;
  Duration within{};
  // In the last ten seconds.
  std::uint64_t owed = 0;
  std::uint64_t on_time = 0;
  std::uint32_t overdue = 0;  // Federates whose work is past the budget now, and not released.
  std::string keeps_missing;  // If the misses do not let up, the federate with the longest run of them.
  std::vector<std::uint32_t> missing;  // And then all of the shard's that are missing it.
};

/// A federate's steps. One is informed unless it timed an input out.
struct Decisions {
  std::uint64_t made = 0;
  std::uint64_t uninformed = 0;
};

/// One class, in one shard, in the last ten seconds.
struct InformedStanding {
  std::string federate_class;
  std::uint64_t decisions = 0;
  std::uint64_t informed = 0;
  std::string worst;  // The federate that has lately timed out most, if any has.
  bool keeps_blind = false;
};

/// A driver that keeps failing, or a sink that is left with no fail-safe that works.
struct DeviceFault {
  std::string federate;
  std::string text;
  bool of_fail_safe = false;  // It was called, and failed.
};

/// A node fills it in. A copy that knows of no leader has the budgets alone, with nothing on time.
struct Standing {
  std::vector<Overdue> overdue;
  std::vector<BudgetStanding> budgets;
  std::vector<ShardId> cut_off;      // Senders' shards that have long been out of touch.
  std::vector<DeviceFault> devices;  // From the node that they are pinned to, whether it leads or not.
  Duration starvation_shows_in{};    // By then, any sink whose commands end is overdue and on its fail-safe.
  std::vector<InformedStanding> informed;
  std::vector<Overdue> starving;  // Sinks whose commands have ended, and that are not overdue yet.
};

/// The quota keeps dropping entries that the replay window covers.
struct WindowCut {
  Duration wanted{};
  Duration held{};  // The most that the log held, before the last cut.
};

/// A port whose progress is more than its `max_ahead` past the clock, so that it takes no tag at all.
struct PortAhead {
  std::string name;
  Duration by{};
};

}  // namespace tw::protocol
