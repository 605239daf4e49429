#pragma once

#include <algorithm>

#include "storage/log.hpp"

namespace tw::replication {

using storage::Position;

inline Position position_at(const storage::Log& log, Index index) { return {log.term_at(index), index}; }
inline Position end_of(const storage::Log& log) { return position_at(log, log.last()); }

/// The first index at which `log` is sure to differ from, or go beyond, a log that ends at `other`. It is
/// below `log.first()` if the two part before anything that `log` still holds.
inline Index first_difference(const storage::Log& log, Position other) {
  Index low = log.first() - 1;
  Index high = std::min(other.index, log.last()) + 1;
  while (low < high) {
    const Index middle = low + (high - low) / 2;
    if (log.term_at(middle) > other.term) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return high;
}

/// False while a copy that skipped ahead has not yet reached an entry that needs nothing it skipped.
inline bool holds_all_needed(const storage::Log& log) {
  return log.first() == 1 || (log.last() >= log.first() && log.first() <= log.needed_from());
}

}  // namespace tw::replication
