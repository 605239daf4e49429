#pragma once

#include <limits>
#include <memory>
#include <optional>

#include "storage/disk.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// A checked record. The payload lasts until the reader's next call.
struct Record {
  RecordHeader header;
  ByteView payload;

  [[nodiscard]] Entry to_entry() const;
};

/// Reads one segment file, `chunk_bytes` at a time.
class SegmentReader {
 public:
  /// Throws Damaged if the file is missing.
  SegmentReader(Disk& disk, std::uint64_t log_id, SegmentFile file, std::uint64_t chunk_bytes);

  [[nodiscard]] SegmentFile file() const { return name_; }
  [[nodiscard]] std::uint64_t file_bytes() const { return file_->size(); }

  /// Nothing if the file has no header of its own: it is unused, torn or damaged. Otherwise the reader then
  /// stands at the first record.
  std::optional<SegmentHeader> read_header();
  [[nodiscard]] std::uint64_t records_at() const { return records_at_; }

  void go_to(const Place& place);
  /// No byte further than this from the first record is read, since a writer may still change it.
  void set_limit(std::uint64_t bytes) { limit_ = records_at_ + bytes; }

  /// The entry that comes next.
  [[nodiscard]] Index position() const { return position_; }
  /// Nothing, and no move, unless a whole and right record of that entry comes next.
  std::optional<Record> try_next();
  /// Moves on to an entry that is known to have been synced, and reads it. Throws Damaged.
  Record read(Index index);

  /// Whether the rest of the file has a record that was written after the entry had been synced.
  bool shows_synced(Index index);

  [[nodiscard]] Damaged damage_at(Index index) const;

 private:
  /// Shorter at the end of the file or the limit.
  ByteView view(std::uint64_t offset, std::uint64_t size, std::uint64_t read_at_least);

  Disk& disk_;
  SegmentFile name_;
  std::uint64_t seed_;
  std::uint64_t chunk_bytes_;
  std::unique_ptr<File> file_;
  std::uint64_t records_at_ = 0;
  std::uint64_t limit_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t offset_ = 0;
  Index position_ = 0;
  BlockBuffer buffer_;
  std::uint64_t buffer_at_ = 0;
};

}  // namespace tw::storage
