#include "storage/segment_reader.hpp"

#include "storage/sealed.hpp"

namespace tw::storage {

Entry Record::to_entry() const {
  return {header.index, header.term, header.needed_from, header.thin == 1,
          std::make_shared<const Bytes>(copy_of(payload))};
}

SegmentReader::SegmentReader(Disk& disk, std::uint64_t log_id, SegmentFile file, std::uint64_t chunk_bytes)
    : disk_(disk),
      name_(file),
      seed_(file.seed(log_id)),
      chunk_bytes_(chunk_bytes),
      file_(disk.open(file.name(), Access::read, Caching::direct)) {
  if (!file_) throw Damaged("{} is missing", disk.describe(file.name()));
}

std::optional<SegmentHeader> SegmentReader::read_header() {
  const auto size = sealed_size(view(0, seal_front_bytes, 2 * disk_.block_bytes()));
  if (!size || *size > file_->size()) return std::nullopt;
  auto header = unseal<SegmentHeader>(view(0, *size, 0), seed_, disk_.describe(name_.name()));
  if (header) {
    offset_ = records_at_ = round_up(*size, record_alignment);
    position_ = header->first;
  }
  return header;
}

void SegmentReader::go_to(const Place& place) {
  records_at_ = place.records_at;
  go_to(place.from);
  set_limit(place.bytes);
}

void SegmentReader::go_to(SeekPoint point) {
  offset_ = records_at_ + point.offset;
  position_ = point.index;
}

std::optional<RecordHeader> SegmentReader::peek() {
  const auto header = RecordHeader::parse(view(offset_, sizeof(RecordHeader), chunk_bytes_), seed_);
  return header && header->index == position_ ? header : std::nullopt;
}

std::optional<Record> SegmentReader::try_next() {
  const auto header = peek();
  if (!header) return std::nullopt;
  const ByteView payload = view(offset_ + sizeof(RecordHeader), header->payload_bytes, chunk_bytes_);
  if (payload.size() != header->payload_bytes || checksum(payload, 0) != header->payload_checksum) {
    return std::nullopt;
  }
  offset_ += record_bytes(payload.size());
  ++position_;
  return Record{*header, payload};
}

bool SegmentReader::skip_damage() {
  const auto header = peek();
  const auto next = header ? SeekPoint{position_ + 1, point().offset + record_bytes(header->payload_bytes)}
                           : search(position_, [](const RecordHeader&) { return true; });
  if (next) go_to(*next);
  return next.has_value();
}

Record SegmentReader::read(Index index) {
  invariant(position_ <= index, "a segment is read forwards");
  while (position_ < index) {
    if (!try_next() && !skip_damage()) break;
  }
  const auto record = position_ == index ? try_next() : std::nullopt;
  if (!record) throw damage_at(index);
  return *record;
}

bool SegmentReader::shows_synced(Index index) {
  return search(index, [index](auto& header) { return header.index - header.unsynced_before > index; })
      .has_value();
}

bool SegmentReader::shows_written(Index index) {
  return search(index - 1, [](const RecordHeader&) { return true; }).has_value();
}

bool SegmentReader::is_blank() {
  const ByteView rest = view(offset_, round_up(offset_ + 1, disk_.block_bytes()) - offset_, 0);
  return std::ranges::all_of(rest, [](std::uint8_t byte) { return byte == 0; });
}

std::optional<SeekPoint> SegmentReader::search(Index after,
                                               const std::function<bool(const RecordHeader&)>& wanted) {
  // Cheaper than a checksum at every offset: no log is written that far past an entry in one segment.
  constexpr Index plausible_distance = Index{1} << 32U;
  for (std::uint64_t offset = offset_;;) {
    ByteView rest = view(offset, std::max<std::uint64_t>(chunk_bytes_, sizeof(RecordHeader)), 0);
    if (rest.size() < sizeof(RecordHeader)) return std::nullopt;
    for (; rest.size() >= sizeof(RecordHeader);
         rest = rest.subspan(record_alignment), offset += record_alignment) {
      Index candidate = 0;
      std::memcpy(&candidate, rest.data(), sizeof candidate);
      if (candidate - after - 1 > plausible_distance) continue;
      const auto header = RecordHeader::parse(rest, seed_);
      if (header && wanted(*header)) return SeekPoint{header->index, offset - records_at_};
    }
  }
}

Damaged SegmentReader::damage_at(Index index) const {
  return Damaged{"{} is damaged: entry {} was synced, but cannot be read back", disk_.describe(name_.name()),
                 index};
}

Damaged SegmentReader::damaged_header(Index last) const {
  return Damaged{"{} is damaged: its header cannot be read, and it held the entries up to {}",
                 disk_.describe(name_.name()), last};
}

ByteView SegmentReader::view(std::uint64_t offset, std::uint64_t size, std::uint64_t read_at_least) {
  if (offset >= limit_) return {};
  if (offset < buffer_at_ || offset + size > buffer_at_ + buffer_.size()) {
    const std::uint64_t end = offset + std::min(std::max(size, read_at_least), limit_ - offset);
    buffer_at_ = round_down(offset, disk_.block_bytes());
    buffer_.clear();
    buffer_.resize(round_up(end, disk_.block_bytes()) - buffer_at_);
    const Salvaged found = salvage(*file_, buffer_at_, buffer_, disk_.block_bytes());
    met_bad_block_ |= !found.whole;
    buffer_.resize(std::min<std::uint64_t>(found.bytes, limit_ - buffer_at_));
  }
  const ByteView rest =
      ByteView{buffer_}.subspan(std::min<std::uint64_t>(offset - buffer_at_, buffer_.size()));
  return rest.first(std::min<std::uint64_t>(size, rest.size()));
}

}  // namespace tw::storage
