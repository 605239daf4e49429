#pragma once

#include <deque>
#include <optional>

#include "storage/disk.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// An empty segment file with a durable name.
struct Spare {
  SegmentNumber number = 0;
  std::uint64_t bytes = 0;
  std::unique_ptr<File> file;
};

/// The slow work on whole files. It runs in the tidy lane.
class Janitor {
 public:
  Janitor(Disk& disk, std::uint64_t log_id) : disk_(disk), log_id_(log_id) {}

  /// Recycles a retired file of about that size, or makes a new one: reserved, and with `prewrite` filled
  /// with zeros too. Throws DiskFull.
  Spare prepare(SegmentNumber number, std::uint64_t bytes, bool prewrite);

  /// Takes a file that is no longer part of the log, and keeps at most `keep` such files for recycling.
  void retire(SegmentFile file, std::size_t keep);
  void keep_at_most(std::size_t keep);

  /// Writes the segment's next thin file, durably, unless it has one that is nearly as small. Entries that
  /// are thin already are thinned only with `again`. Throws DiskFull.
  std::optional<Segment> thin(const Segment& segment, const Thinner& thinner, bool again);

 private:
  Disk& disk_;
  std::uint64_t log_id_;
  std::deque<SegmentFile> retired_;
};

}  // namespace tw::storage
