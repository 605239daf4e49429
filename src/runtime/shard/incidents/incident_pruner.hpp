#pragma once

#include <deque>

#include "history/excerpt.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// Drops the oldest pages of an incident log when they expire. One that must go sooner is counted first.
class IncidentPruner {
 public:
  /// Goes on from the counts in that page.
  void resume(Index page, history::Evicted evicted);
  /// Call often: pages come from the disk a few at a time. Returns true if one had to go before its time.
  bool prune(storage::Log& pages, Duration kept_for, std::uint64_t most_bytes, Time now);
  /// Adds the counts to a page that is about to be appended there, if that frees enough room.
  void complete(history::IncidentPage& page, Index index);

 private:
  struct Doomed {
    Index index = 0;
    std::uint64_t bytes = 0;
    Time written{};
  };

  Index oldest_ = 0;                 // That is to stay.
  std::optional<Time> oldest_time_;  // If that page has been read.
  std::deque<Doomed> doomed_;        // They go with their segment.
  std::uint64_t doomed_bytes_ = 0;

  history::Evicted evicted_;
  std::uint64_t uncounted_bytes_ = 0;  // Of the evicted pages whose counts are in no page yet.
  Index evicted_in_ = 0;
  Index written_through_ = 0;  // The last page that that one counts,
  Index synced_through_ = 0;   // and the last that a synced one does.
};

}  // namespace tw::shard
