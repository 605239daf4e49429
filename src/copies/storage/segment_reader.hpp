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
  void go_to(SeekPoint point);
  /// No byte further than this from the first record is read, since a writer may still change it.
  void set_limit(std::uint64_t bytes) { limit_ = records_at_ + bytes; }

  /// The entry that comes next.
  [[nodiscard]] Index position() const { return position_; }
  [[nodiscard]] SeekPoint point() const { return {position_, offset_ - records_at_}; }
  /// That entry's header, if it is sound.
  std::optional<RecordHeader> peek();
  /// Nothing, and no move, unless a whole and right record of that entry comes next.
  std::optional<Record> try_next();
  /// Moves past the next record if its header is sound, and else to the next that has a sound one. Returns
  /// false, with no move, if there is none.
  bool skip_damage();
  /// Moves on to an entry that is known to have been synced, past any damage, and reads it. Throws Damaged.
  Record read(Index index);

  /// Whether the rest of the file has a record that was written after the entry had been synced.
  bool shows_synced(Index index);
  /// Whether it has the header of that entry, or of a later one.
  bool shows_written(Index index);
  /// Whether the rest of this block is zeros, as a whole write leaves it.
  bool is_blank();

  /// The disk could not read some block so far.
  [[nodiscard]] bool met_bad_block() const { return met_bad_block_; }
  [[nodiscard]] Damaged damage_at(Index index) const;
  [[nodiscard]] Damaged damaged_header(Index last) const;

 private:
  /// The first sound header from here on of a later entry that is `wanted`.
  std::optional<SeekPoint> search(Index after, const std::function<bool(const RecordHeader&)>& wanted);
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
  bool met_bad_block_ = false;
};

}  // namespace tw::storage
