#pragma once

#include <mutex>
#include <span>

#include "base/inheriting_mutex.hpp"
#include "storage/layout.hpp"

namespace tw::storage {

/// The synced entries, by segment. The sync lane alone changes it, and may look at it freely; other lanes
/// only search it.
class Catalog {
 public:
  explicit Catalog(Segments segments);

  [[nodiscard]] std::optional<Place> locate(Index index) const;
  /// The entries from this one on take at most that many bytes.
  [[nodiscard]] Index start_of_newest(std::uint64_t bytes) const;

  [[nodiscard]] const Segments& segments() const { return segments_; }
  [[nodiscard]] std::uint64_t stored_bytes() const { return stored_bytes_; }

  /// Extends the newest segment, or starts one if `file` is another.
  void add(SegmentFile file, std::uint64_t records_at, std::span<const Entry> entries);
  /// For entries whose terms were guessed.
  void correct(const Run& run);
  /// These return the files that are no longer part of the log.
  std::vector<SegmentFile> cut_after(Index index);
  SegmentFile drop_oldest();
  SegmentFile replace_by_thin(Segment thin);

 private:
  mutable InheritingMutex mutex_;
  Segments segments_;
  std::uint64_t stored_bytes_ = 0;
};

}  // namespace tw::storage
