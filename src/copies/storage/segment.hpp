#pragma once

// The layout of a segment file: a sealed SegmentHeader, then one record for each of a run of entries.
// docs/internals/formats.md has the bytes.
//
// A segment number is used once in a log's life, and seeds the segment's checksums. So what a recycled file
// held before is never valid under its new name.

#include <algorithm>
#include <array>
#include <boost/align/aligned_allocator_adaptor.hpp>
#include <optional>
#include <string>
#include <vector>

#include "storage/log.hpp"

namespace tw::storage {

using SegmentNumber = std::uint64_t;

/// Memory that direct I/O accepts. It is cut from an ordinary block, since glibc cannot reuse the holes that
/// its aligned ones leave.
using BlockBuffer = std::vector<
    std::uint8_t,
    boost::noinit_adaptor<boost::alignment::aligned_allocator_adaptor<std::allocator<std::uint8_t>, 4096>>>;

constexpr std::uint64_t round_down(std::uint64_t value, std::uint64_t unit) { return value - value % unit; }
constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return round_down(value + unit - 1, unit);
}

/// Which file holds a segment. Each thinning writes another file with the same number, then drops the last.
struct SegmentFile {
  SegmentNumber number = 0;
  bool thin = false;
  std::uint32_t thinned_again = 0;  // How often.
  friend auto operator<=>(SegmentFile, SegmentFile) = default;

  static constexpr std::size_t format_2_fields = 2;

  [[nodiscard]] SegmentFile thinner() const { return {number, true, thin ? thinned_again + 1 : 0}; }
  [[nodiscard]] std::string name() const;
  static std::optional<SegmentFile> parse(const std::string& name);
  [[nodiscard]] std::uint64_t seed(std::uint64_t log_id) const;
};

inline constexpr std::size_t record_alignment = 8;

/// Stored as it is in memory, before each payload.
struct RecordHeader {
  Index index = 0;
  Term term = 0;
  Index needed_from = 0;
  std::uint32_t payload_bytes = 0;
  /// How many entries just before this one were not yet synced when it was written. All earlier ones were.
  std::uint32_t unsynced_before : 31 = 0;
  std::uint32_t thin : 1 = 0;
  std::uint64_t payload_checksum = 0;
  std::uint64_t header_checksum = 0;  // Of the fields above.

  static RecordHeader of(const Entry& entry, std::size_t unsynced_before, std::uint64_t seed);
  /// From the front of `bytes`, if a right one is there.
  static std::optional<RecordHeader> parse(ByteView bytes, std::uint64_t seed);
  [[nodiscard]] ByteView bytes() const { return {reinterpret_cast<const std::uint8_t*>(this), sizeof *this}; }
};
static_assert(sizeof(RecordHeader) == 48 && std::has_unique_object_representations_v<RecordHeader>);

constexpr std::uint64_t record_bytes(std::uint64_t payload_bytes) {
  return sizeof(RecordHeader) + round_up(payload_bytes, record_alignment);
}

/// Passes the bytes of an entry's record to `put`, in pieces.
template <class Put>
void put_record(const Entry& entry, std::size_t unsynced_before, std::uint64_t seed, Put put) {
  static constexpr std::array<std::uint8_t, record_alignment> padding{};
  const std::size_t size = entry.payload->size();
  put(RecordHeader::of(entry, unsynced_before, seed).bytes());
  put(ByteView{*entry.payload});
  put(ByteView{padding}.first(round_up(size, record_alignment) - size));
}

/// Entries from `first` on have this term and `needed_from`, up to the next run.
struct Run {
  Index first = 0;
  Term term = 0;
  Index needed_from = 0;
};

/// Extends `runs` by the entry that `next` starts with.
template <class Runs>
void extend_runs(Runs& runs, const Run& next) {
  if (runs.empty() || runs.back().term != next.term || runs.back().needed_from != next.needed_from) {
    runs.push_back(next);
  }
}

/// Puts right the entries from `run.first` up to the next run.
template <class Runs>
void correct_runs(Runs& runs, const Run& run) {
  const auto place = std::ranges::lower_bound(runs, run.first, {}, &Run::first);
  if (place != runs.end() && place->first == run.first) {
    *place = run;
  } else {
    runs.insert(place, run);
  }
}

/// Where an entry's record starts, counted from the segment's first record.
struct SeekPoint {
  Index index = 0;
  std::uint64_t offset = 0;
};

/// All that is kept in memory about a segment's entries.
struct Summary {
  SegmentFile file;
  Index first = 1;
  Index last = 0;
  std::uint64_t bytes = 0;  // The records end here at the latest.
  std::vector<Run> runs;
  std::vector<SeekPoint> seek_points;  // The first record needs none.

  static Summary starting_at(SegmentFile file, Index first) { return {file, first, first - 1}; }
  [[nodiscard]] bool empty() const { return last < first; }
  /// Takes note of the record of entry last + 1.
  void add(Term term, Index needed_from, std::size_t payload_bytes);
  void add(const Entry& entry) { add(entry.term, entry.needed_from, entry.payload->size()); }
  void cut_after(Index index);
  /// The nearest known record at or before the entry's.
  [[nodiscard]] SeekPoint seek_point(Index index) const;
  /// The nearest after it, or the end.
  [[nodiscard]] SeekPoint seek_point_after(Index index) const;
};

struct SegmentHeader {
  Index first = 1;
  /// The segment before this one, so that opening a log has to scan the newest only.
  std::optional<Summary> previous;
  std::optional<Summary> own;  // In a thin file, which is written whole.

  /// Sealed, and padded to where the records start.
  [[nodiscard]] Bytes to_file(std::uint64_t seed) const;
};

struct Segment : Summary {
  std::uint64_t records_at = 0;  // In the file.
};

/// How to get to one entry, and how far its segment goes on.
struct Place {
  SegmentFile file;
  std::uint64_t records_at = 0;
  SeekPoint from;  // The entry is in the stretch of records between these two.
  SeekPoint until;
  Index last = 0;
  std::uint64_t bytes = 0;

  static Place of(const Segment& segment, Index index) {
    return {segment.file, segment.records_at, segment.seek_point(index), segment.seek_point_after(index),
            segment.last, segment.bytes};
  }
  [[nodiscard]] std::uint64_t stretch_bytes() const { return until.offset - from.offset; }
};

/// The one of `segments` that holds the entry, or null.
template <class Segments>
const Segment* segment_holding(const Segments& segments, Index index) {
  const auto found = std::ranges::partition_point(segments, [&](auto& each) { return each.last < index; });
  return found == segments.end() || found->first > index ? nullptr : &*found;
}

}  // namespace tw::storage
