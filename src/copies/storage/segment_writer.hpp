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
  SegmentWriter(std::uint64_t log_id, std::size_t block_bytes) : log_id_(log_id), block_bytes_(block_bytes) {}

  /// The header goes out with the first entries.
  void begin(SegmentFile name, std::unique_ptr<File> file, const SegmentHeader& header);
  void end() { file_.reset(); }

  [[nodiscard]] bool active() const { return file_ != nullptr; }
  [[nodiscard]] SegmentFile file() const { return name_; }
  [[nodiscard]] std::uint64_t records_at() const { return records_at_; }
  [[nodiscard]] std::uint64_t used_bytes() const { return tail_at_ + tail_.size(); }
  [[nodiscard]] bool has_entries() const { return used_bytes() > records_at_; }

  /// Writes and syncs. After DiskFull it may be called again, with the same entries first.
  void append(std::span<const Entry> entries);

 private:
  std::uint64_t log_id_;
  std::size_t block_bytes_;
  SegmentFile name_;
  std::uint64_t seed_ = 0;
  std::unique_ptr<File> file_;
  std::uint64_t records_at_ = 0;
  Bytes tail_;                 // What the next write starts with,
  std::uint64_t tail_at_ = 0;  // and where.
  BlockBuffer staged_;
};

}  // namespace tw::storage
