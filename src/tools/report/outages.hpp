#pragma once

// What the logs show to have happened to the nodes, whether or not it made anything late.

#include <set>
#include <vector>

#include "report/absences.hpp"
#include "report/episodes.hpp"

namespace tw::report {

/// Trouble with a longer calm than this in it is two troubles.
inline constexpr Duration calm = std::chrono::milliseconds{500};

/// One node's trouble, from its start until the node has its shards back.
struct Outage {
  enum class Kind : std::uint8_t { stalled, unreachable, down };

  /// A time when a shard did no work.
  struct Break {
    ShardId shard = 0;
    Span time;
  };

  NodeId node = 0;
  Kind kind = Kind::stalled;
  bool new_leader = false;  // Some shard got one.
  Span extent{forever, Time::min()};
  Duration longest{};  // Of the breaks.
  std::vector<Break> breaks;
  std::set<NodeId> other_nodes;  // They were away too, so that some shard had no majority.
};

/// An outage that has not ended is known from `absences`, and lasts for as long as the episodes that it
/// causes.
std::vector<Outage> find_outages(const Plan& plan, const std::vector<Tally>& tallies,
                                 const std::vector<Episode>& episodes, const Absences& absences);

}  // namespace tw::report
