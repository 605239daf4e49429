#pragma once

#include <algorithm>

#include "replication/consensus.hpp"

namespace tw::replication {

/// What a copy's disk can be trusted to remember. It is kept in `Ballot::incarnation`, so that an empty disk
/// is still known as one after a restart.
enum class DiskState : std::uint8_t {
  blank,    // A replacement that has not finished recovering.
  unused,   // Made for a new federation, and has never voted or counted.
  used,     // Has taken part; it may be old.
  vouched,  // An operator says that it is current.
};

inline constexpr std::uint64_t unused_incarnation = 1;

/// The incarnation to save when a copy starts to take part.
inline std::uint64_t next_incarnation(const storage::Ballot& ballot) {
  return std::max(ballot.incarnation, unused_incarnation) + 1;
}

inline bool never_written(const storage::Log& log) {
  return log.ballot().incarnation == 0 && log.ballot().term == 0 && log.last() == 0;
}

/// A new disk whose first start ended before any write is still unused. A replacement is told from it by
/// `Origin::empty` until it has been written to, and by having no incarnation after that.
inline DiskState disk_state_at_start(Origin origin, const storage::Log& log) {
  const std::uint64_t incarnation = log.ballot().incarnation;
  if (incarnation == 0 && (origin == Origin::empty || !never_written(log))) return DiskState::blank;
  if (origin == Origin::vouched) return DiskState::vouched;
  return incarnation <= unused_incarnation ? DiskState::unused : DiskState::used;
}

/// A log from before format 6 has no birthmark on record, and is taken as it is found.
inline bool is_original_at_start(Origin origin, const storage::Log& log) {
  const DiskState state = disk_state_at_start(origin, log);
  const storage::Ballot& ballot = log.ballot();
  return state == DiskState::vouched || (state != DiskState::blank && !ballot.is_duplicate &&
                                         (ballot.birthmark == 0 || ballot.birthmark == log.birthmark()));
}

}  // namespace tw::replication
