#include "storage/janitor.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t thin_chunk_blocks = 512;
constexpr std::uint64_t zero_piece_bytes = std::uint64_t{1} << 20U;

/// Each piece is synced, so that a commit's own sync never has much of it to flush.
void fill_with_zeros(File& file, std::uint64_t bytes) {
  const BlockBuffer zeros(std::min(bytes, zero_piece_bytes), 0);
  for (std::uint64_t at = 0; at < bytes; at += zeros.size()) {
    file.write(at, ByteView{zeros}.first(std::min<std::uint64_t>(zeros.size(), bytes - at)));
    file.sync();
  }
}

}  // namespace

Spare Janitor::prepare(SegmentNumber number, std::uint64_t bytes, bool prewrite) {
  const std::string name = SegmentFile{number}.name();
  std::unique_ptr<File> file;
  for (; !file && !retired_.empty(); retired_.pop_back()) {
    const std::string old_name = retired_.back().name();
    file = disk_.open(old_name, Access::write, Caching::direct);
    if (file && file->size() >= bytes / 2 && file->size() <= bytes * 2) {
      disk_.rename(old_name, name);
    } else {
      file.reset();
      disk_.remove(old_name);
    }
  }
  if (!file) {
    file = disk_.open(name, Access::create, Caching::direct);
    try {
      file->reserve(bytes);
      if (prewrite) fill_with_zeros(*file, round_down(bytes, disk_.block_bytes()));
    } catch (const DiskFull&) {
      disk_.remove(name);
      throw;
    }
    file->sync();
  }
  disk_.sync_names();
  const std::uint64_t size = file->size();
  return {number, size, std::move(file)};
}

void Janitor::retire(SegmentFile file, std::size_t keep) {
  if (file.thin) {
    disk_.remove(file.name());
  } else {
    retired_.push_back(file);
  }
  keep_at_most(keep);
}

void Janitor::keep_at_most(std::size_t keep) {
  for (; retired_.size() > keep; retired_.pop_front()) disk_.remove(retired_.front().name());
}

std::optional<Segment> Janitor::thin(const Segment& segment, const Thinner& thinner, bool again) {
  SegmentReader reader{disk_, log_id_, segment.file, thin_chunk_blocks * disk_.block_bytes()};
  auto header = reader.read_header();
  if (!header) throw reader.damage_at(segment.first);
  reader.set_limit(segment.bytes);

  const SegmentFile file = segment.file.thinner();
  const std::uint64_t seed = file.seed(log_id_);
  Summary summary = Summary::starting_at(file, segment.first);
  Bytes records;
  for (Index index = segment.first; index <= segment.last; ++index) {
    Entry entry = reader.read(index).to_entry();
    if (!entry.thin || again) entry.payload = std::make_shared<const Bytes>(thinner(entry));
    entry.thin = true;
    put_record(entry, 0, seed, [&](ByteView piece) { append(records, piece); });
    summary.add(entry);
  }
  if (segment.file.thin && summary.bytes > segment.bytes - segment.bytes / 8) return std::nullopt;

  header->own = summary;
  Bytes content = header->to_file(seed);
  const std::uint64_t records_at = content.size();
  append(content, records);
  write_atomically(disk_, file.name(), content);
  return Segment{std::move(summary), records_at};
}

}  // namespace tw::storage
