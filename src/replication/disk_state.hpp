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

/// Whether this is truly a first start: `created` is not believed of a disk that has been written to.
inline bool first_start(Origin origin, const storage::Log& log) {
  return origin == Origin::created && log.ballot().incarnation == 0 && log.ballot().term == 0 &&
         log.last() == 0;
}

inline DiskState disk_state_at_start(Origin origin, const storage::Log& log) {
  if (first_start(origin, log)) return DiskState::unused;
  const std::uint64_t incarnation = log.ballot().incarnation;
  if (incarnation == 0) return DiskState::blank;
  if (origin == Origin::vouched) return DiskState::vouched;
  return incarnation == unused_incarnation ? DiskState::unused : DiskState::used;
}

}  // namespace tw::replication
