#pragma once

// Finds exactly which records of a segment cannot be read, so that no sound one is given up with them.

#include "storage/disk.hpp"
#include "storage/repairs.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// Damage, and where it lies. It is void if its file has left the log meanwhile.
struct Flaw {
  SegmentFile file;
  std::uint64_t offset = 0;  // Of its first record, as in a SeekPoint.
  Damage damage;
};

/// Reads the stretch of records at `place`, and the segment's header if that is the first.
std::vector<Flaw> find_flaws(Disk& disk, std::uint64_t log_id, const Place& place);

}  // namespace tw::storage
