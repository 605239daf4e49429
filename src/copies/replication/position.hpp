#pragma once

#include <algorithm>
#include <vector>

#include "storage/log.hpp"

namespace tw::replication {

using storage::Position;

inline Position position_at(const storage::Log& log, Index index) { return {log.term_at(index), index}; }
inline Position end_of(const storage::Log& log) { return position_at(log, log.last()); }

/// The first index at which `log` is sure to differ from, or go beyond, a log that ends at `other`. It is
/// below `log.first()` if the two part before anything that `log` still holds.
template <class Log>
Index first_difference(const Log& log, Position other) {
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

/// The last entry of each of a log's latest terms, newest first, and then the one before its first.
using Outline = std::vector<Position>;

template <class Log>
Outline outline_of(const Log& log) {
  constexpr std::size_t most_terms = 128;
  Outline outline;
  for (Index index = log.last(); outline.size() < most_terms;) {
    const Term term = log.term_at(index);
    outline.push_back({term, index});
    if (index < log.first() || term == 0) break;
    index = std::max(first_difference(log, {term - 1, index - 1}), log.first()) - 1;
  }
  return outline;
}

/// False while a copy that skipped ahead has not yet reached an entry that needs nothing it skipped.
inline bool holds_all_needed(const storage::Log& log) {
  return log.first() == 1 || (log.last() >= log.first() && log.first() <= log.needed_from());
}

}  // namespace tw::replication
