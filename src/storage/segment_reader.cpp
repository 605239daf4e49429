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
  offset_ = records_at_ + place.from.offset;
  position_ = place.from.index;
  set_limit(place.bytes);
}

std::optional<Record> SegmentReader::try_next() {
  const auto header = RecordHeader::parse(view(offset_, sizeof(RecordHeader), chunk_bytes_), seed_);
  if (!header || header->index != position_) return std::nullopt;
  const ByteView payload = view(offset_ + sizeof(RecordHeader), header->payload_bytes, chunk_bytes_);
  if (payload.size() != header->payload_bytes || checksum(payload, 0) != header->payload_checksum) {
    return std::nullopt;
  }
  offset_ += record_bytes(payload.size());
  ++position_;
  return Record{*header, payload};
}

Record SegmentReader::read(Index index) {
  invariant(position_ <= index, "a segment is read forwards");
  while (true) {
    const auto record = try_next();
    if (!record) throw damage_at(position_);
    if (record->header.index == index) return *record;
  }
}

bool SegmentReader::shows_synced(Index index) {
  // Cheaper than a checksum at every offset: no log is written that far past an entry in one segment.
  constexpr Index plausible_distance = Index{1} << 32U;
  for (std::uint64_t offset = offset_;;) {
    ByteView rest = view(offset, std::max<std::uint64_t>(chunk_bytes_, sizeof(RecordHeader)), 0);
    if (rest.size() < sizeof(RecordHeader)) return false;
    for (; rest.size() >= sizeof(RecordHeader); rest = rest.subspan(record_alignment)) {
      offset += record_alignment;
      Index candidate = 0;
      std::memcpy(&candidate, rest.data(), sizeof candidate);
      if (candidate - index > plausible_distance) continue;
      const auto header = RecordHeader::parse(rest, seed_);
      if (header && header->index - header->place_in_write > index) return true;
    }
  }
}

Damaged SegmentReader::damage_at(Index index) const {
  Damaged damage{"{} is damaged: entry {} was synced, but cannot be read back", disk_.describe(name_.name()),
                 index};
  damage.entry = index;
  return damage;
}

ByteView SegmentReader::view(std::uint64_t offset, std::uint64_t size, std::uint64_t read_at_least) {
  if (offset >= limit_) return {};
  if (offset < buffer_at_ || offset + size > buffer_at_ + buffer_.size()) {
    const std::uint64_t end = offset + std::min(std::max(size, read_at_least), limit_ - offset);
    buffer_at_ = round_down(offset, disk_.block_bytes());
    buffer_.clear();
    buffer_.resize(round_up(end, disk_.block_bytes()) - buffer_at_);
    buffer_.resize(std::min<std::uint64_t>(file_->read(buffer_at_, buffer_), limit_ - buffer_at_));
  }
  const ByteView rest =
      ByteView{buffer_}.subspan(std::min<std::uint64_t>(offset - buffer_at_, buffer_.size()));
  return rest.first(std::min<std::uint64_t>(size, rest.size()));
}

}  // namespace tw::storage
