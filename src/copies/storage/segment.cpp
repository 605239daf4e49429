#include "storage/segment.hpp"

#include <charconv>

#include "storage/sealed.hpp"

namespace tw::storage {
namespace {

/// A read skips at most about this much, or this many entries, to get to the entry it wants.
constexpr std::uint64_t seek_spacing_bytes = std::uint64_t{128} << 10U;
constexpr Index seek_spacing_entries = 256;

std::uint64_t checksum_of(const RecordHeader& header, std::uint64_t seed) {
  return checksum(header.bytes().first(offsetof(RecordHeader, header_checksum)), seed);
}

}  // namespace

std::string SegmentFile::name() const {
  if (thinned_again > 0) return fmt::format("{:012}.{}.thin", number, thinned_again);
  return fmt::format("{:012}.{}", number, thin ? "thin" : "segment");
}

std::optional<SegmentFile> SegmentFile::parse(const std::string& name) {
  SegmentFile file{.thin = name.ends_with(".thin")};
  const char* const end = name.data() + name.size();
  const char* const dot = std::from_chars(name.data(), end, file.number).ptr;
  if (file.thin) std::from_chars(dot + 1, end, file.thinned_again);
  return file.name() == name ? std::optional{file} : std::nullopt;
}

std::uint64_t SegmentFile::seed(std::uint64_t log_id) const {
  Bytes own = to_bytes(number);
  encode(own, thin);
  return checksum(own, log_id + thinned_again);
}

RecordHeader RecordHeader::of(const Entry& entry, std::size_t unsynced_before, std::uint64_t seed) {
  RecordHeader header{.index = entry.index,
                      .term = entry.term,
                      .needed_from = entry.needed_from,
                      .payload_bytes = static_cast<std::uint32_t>(entry.payload->size()),
                      .unsynced_before = static_cast<std::uint32_t>(unsynced_before),
                      .thin = entry.thin,
                      .payload_checksum = checksum(*entry.payload, 0)};
  header.header_checksum = checksum_of(header, seed);
  return header;
}

std::optional<RecordHeader> RecordHeader::parse(ByteView bytes, std::uint64_t seed) {
  RecordHeader header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header.header_checksum == checksum_of(header, seed) ? std::optional{header} : std::nullopt;
}

void Summary::add(Term term, Index needed_from, std::size_t payload_bytes) {
  ++last;
  extend_runs(runs, {last, term, needed_from});
  const SeekPoint known = seek_points.empty() ? SeekPoint{first, 0} : seek_points.back();
  if (bytes - known.offset >= seek_spacing_bytes || last - known.index >= seek_spacing_entries) {
    seek_points.push_back({last, bytes});
  }
  bytes += record_bytes(payload_bytes);
}

void Summary::cut_after(Index index) {
  last = std::min(last, index);
  while (!runs.empty() && runs.back().first > last) runs.pop_back();
  for (; !seek_points.empty() && seek_points.back().index > last; seek_points.pop_back()) {
    bytes = seek_points.back().offset;
  }
}

SeekPoint Summary::seek_point(Index index) const {
  const auto after = std::ranges::upper_bound(seek_points, index, {}, &SeekPoint::index);
  return after == seek_points.begin() ? SeekPoint{first, 0} : *std::prev(after);
}

SeekPoint Summary::seek_point_after(Index index) const {
  const auto after = std::ranges::upper_bound(seek_points, index, {}, &SeekPoint::index);
  return after == seek_points.end() ? SeekPoint{last + 1, bytes} : *after;
}

Bytes SegmentHeader::to_file(std::uint64_t seed) const {
  Bytes sealed = seal(to_bytes(*this), seed);
  sealed.resize(round_up(sealed.size(), record_alignment), 0);
  return sealed;
}

}  // namespace tw::storage
