#include "storage/catalog.hpp"

#include <ranges>
#include <utility>

namespace tw::storage {

Catalog::Catalog(Segments segments) : segments_(std::move(segments)) {
  for (const Segment& segment : segments_) stored_bytes_ += segment.bytes;
}

std::optional<Place> Catalog::locate(Index index) const {
  const std::lock_guard lock{mutex_};
  const Segment* segment = segment_holding(segments_, index);
  return segment ? std::optional{Place::of(*segment, index)} : std::nullopt;
}

Index Catalog::start_of_newest(std::uint64_t bytes) const {
  const std::lock_guard lock{mutex_};
  for (const Segment& segment : segments_ | std::views::reverse) {
    if (segment.bytes > bytes) return segment.last + 1;  // A part of it could not be trimmed.
    bytes -= segment.bytes;
  }
  return 1;
}

void Catalog::add(SegmentFile file, std::uint64_t records_at, std::span<const Entry> entries) {
  const std::lock_guard lock{mutex_};
  if (segments_.empty() || segments_.back().file != file) {
    segments_.push_back({Summary::starting_at(file, entries.front().index), records_at});
  }
  Segment& newest = segments_.back();
  stored_bytes_ -= newest.bytes;
  for (const Entry& entry : entries) newest.add(entry);
  stored_bytes_ += newest.bytes;
}

void Catalog::correct(const Run& run) {
  const std::lock_guard lock{mutex_};
  correct_runs(std::ranges::lower_bound(segments_, run.first, {}, &Segment::last)->runs, run);
}

std::vector<SegmentFile> Catalog::cut_after(Index index) {
  const std::lock_guard lock{mutex_};
  std::vector<SegmentFile> dropped;
  while (!segments_.empty() && segments_.back().last > index) {
    Segment& newest = segments_.back();
    stored_bytes_ -= newest.bytes;
    newest.cut_after(index);
    if (newest.empty()) {
      dropped.push_back(newest.file);
      segments_.pop_back();
    } else {
      stored_bytes_ += newest.bytes;
    }
  }
  return dropped;
}

SegmentFile Catalog::drop_oldest() {
  const std::lock_guard lock{mutex_};
  const SegmentFile file = segments_.front().file;
  stored_bytes_ -= segments_.front().bytes;
  segments_.pop_front();
  return file;
}

SegmentFile Catalog::replace_by_thin(Segment thin) {
  const std::lock_guard lock{mutex_};
  const auto found = std::ranges::lower_bound(segments_, thin.first, {}, &Segment::first);
  if (found == segments_.end() || found->file.number != thin.file.number) return thin.file;
  thin.cut_after(found->last);
  stored_bytes_ += thin.bytes;
  stored_bytes_ -= found->bytes;
  return std::exchange(*found, std::move(thin)).file;
}

}  // namespace tw::storage
