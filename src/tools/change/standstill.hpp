#pragma once

#include "change/atlas.hpp"
#include "change/saved_shard.hpp"

namespace tw::change {

/// A stopped federation with nothing on its way: each message is in its receivers' queues.
struct Standstill {
  Tag stop;
  std::vector<SavedShard> shards;
  std::vector<std::string> obstacles;  // Why it did not stop cleanly. If there are any, the rest is void.
  bool is_cut = false;  // By a backup, and not started since. So it has work in hand, and timers catch up.
  // Only in a forecast, while the shards are at work:
  std::vector<bool>
      is_stuck{};  // A silent client or a quarantine keeps that federate from the tag `overdue`.
  Tag overdue = no_stop_yet;

  /// What that federate holds up to this tag is work from before the stop. It may be `none`.
  [[nodiscard]] Tag left_through(FederateId id) const {
    return id < is_stuck.size() && is_stuck[id] ? overdue : stop;
  }

  [[nodiscard]] history::Snapshot& snapshot(const Atlas& atlas, FederateId id) {
    const Placement place = atlas.plan().placements[id];
    return shards[place.shard].federates[place.federate];
  }
};

/// Takes the best of each shard's `copies`, and hands over the messages between shards.
Standstill settle(const Atlas& atlas, std::vector<SavedShard> copies);

/// The same for the shards of a backup, in order. Their work up to the stop is left for the next start.
Standstill settle_cut(const Atlas& atlas, std::vector<SavedShard> shards);

/// A tardy message is no event: it is handed over at the next start.
Tag next_event(const history::Snapshot& snapshot);

/// The queue of that input, which is added if need be.
std::vector<history::QueuedMessage>& queue_of(history::Snapshot& snapshot, std::uint32_t input);

/// As order::passes_by does for a federate in a seat.
bool passes_by(history::Snapshot& seated, const FederateSpec& spec, std::uint32_t input, Time ceiling,
               Tag due);

}  // namespace tw::change
