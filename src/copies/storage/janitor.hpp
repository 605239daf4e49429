#pragma once

#include <map>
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
  /// It keeps `least_kept_bytes` of retired files whatever it is told.
  Janitor(Disk& disk, std::uint64_t log_id, std::uint64_t least_kept_bytes)
      : disk_(disk), log_id_(log_id), least_kept_bytes_(least_kept_bytes) {}

  /// Makes a file that awaits recycling, if there is room.
  void allot(SegmentNumber number, std::uint64_t bytes);

  /// Recycles the largest retired file that is not far too large, or makes a new one. If it is far too small,
  /// more is reserved, and with `prewrite` filled with zeros too. If the disk `is_full`, none is too large.
  /// Throws DiskFull.
  Spare prepare(SegmentNumber number, std::uint64_t bytes, bool prewrite, bool is_full);

  /// Takes a file that is no longer part of the log, and keeps at most `keep_bytes` of such files for
  /// recycling.
  void retire(SegmentFile file, std::uint64_t keep_bytes);
  void keep_at_most(std::uint64_t bytes);

  /// Writes the segment's next thin file, durably, unless it has one that is nearly as small. Entries that
  /// are thin already are thinned only with `again`. Throws DiskFull.
  std::optional<Segment> thin(const Segment& segment, const Thinner& thinner, bool again);

 private:
  std::unique_ptr<File> recycle(const std::string& name, std::uint64_t most_bytes);

  Disk& disk_;
  std::uint64_t log_id_;
  std::uint64_t least_kept_bytes_;
  std::multimap<std::uint64_t, SegmentFile> retired_;  // By size.
};

}  // namespace tw::storage
