#pragma once

// Finds the segments that make up a log. Nothing here writes.

#include <deque>

#include "storage/flaws.hpp"
#include "storage/state_file.hpp"

namespace tw::storage {

using Segments = std::deque<Segment>;  // Oldest first. None is empty.

struct Recovered {
  Segments segments;
  bool is_torn = false;  // Something of a later write follows them.
};

/// Every entry that can be read, as after a crash: the newest segment is scanned up to its torn tail, if it
/// has one. Throws Damaged if that loses an entry that is known to have been synced, except that given
/// `flaws` it notes damaged records there, and goes on past them.
Recovered recover_segments(Disk& disk, const StateFile& state, std::vector<Flaw>* flaws = nullptr);

/// The entries from `since` on that are known to have been synced. Nothing is scanned, so this suits a log
/// that is being written; of the newest segment, only the last entry's term may be known.
Segments synced_segments(Disk& disk, const StateFile& state, Index since);

}  // namespace tw::storage
