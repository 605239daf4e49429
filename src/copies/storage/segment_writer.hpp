#pragma once

#include <memory>
#include <span>

#include "storage/disk.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// Appends records to one segment file after another, in whole blocks.
///
/// Records are packed, so a write repeats the last, partly filled block of the one before. The synced bytes
/// in it do not change, which makes that safe on any disk that writes a sector whole or not at all.
class SegmentWriter {
 public:
  SegmentWriter(Disk& disk, std::uint64_t log_id) : disk_(disk), log_id_(log_id) {}

  /// The header goes out with the first entries.
  void begin(SegmentFile name, std::unique_ptr<File> file, const SegmentHeader& header);
  void end();

  [[nodiscard]] bool active() const { return active_; }
  [[nodiscard]] SegmentFile file() const { return name_; }
  [[nodiscard]] std::uint64_t records_at() const { return records_at_; }
  [[nodiscard]] std::uint64_t used_bytes() const { return tail_at_ + tail_.size(); }
  [[nodiscard]] bool has_entries() const { return used_bytes() > records_at_; }

  /// Returns the file to sync for them. Each sync that is under way has the file open by itself, since a
  /// failure is reported once to each who opened it. After DiskFull it may be called again, with the same
  /// entries first.
  File& append(std::span<const Entry> entries, std::size_t unsynced_before);
  /// The oldest `append` that was not synced now is. All must be before `begin` or `end`.
  void note_synced();

 private:
  Disk& disk_;
  std::uint64_t log_id_;
  bool active_ = false;
  SegmentFile name_;
  std::uint64_t seed_ = 0;
  std::vector<std::unique_ptr<File>> files_;
  std::size_t files_in_sync_ = 0;  // The first so many, oldest first.
  std::uint64_t records_at_ = 0;
  Bytes tail_;                 // What the next write starts with,
  std::uint64_t tail_at_ = 0;  // and where.
  BlockBuffer staged_;
};

}  // namespace tw::storage
