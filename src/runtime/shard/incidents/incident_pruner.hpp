#pragma once

#include <deque>

#include "model/federation.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// Drops the oldest pages of an incident log when they expire, or sooner to stay within its quota.
class IncidentPruner {
 public:
  /// Call often: pages come from the disk a few at a time. Returns true if one had to go before its time.
  bool prune(storage::Log& pages, const Retention& retention, Time now);

 private:
  struct Doomed {
    Index index = 0;
    std::uint64_t bytes = 0;
  };

  Index oldest_ = 0;                 // That is to stay.
  std::optional<Time> oldest_time_;  // If that page has been read.
  std::deque<Doomed> doomed_;        // They go with their segment.
  std::uint64_t doomed_bytes_ = 0;
};

}  // namespace tw::shard
