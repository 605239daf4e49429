#include "storage/janitor.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t thin_chunk_blocks = 512;

}  // namespace

Spare Janitor::prepare(SegmentNumber number, std::uint64_t bytes) {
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
    // Filling it with zeros would double what the disk writes, and hold up syncs (journal/log.md).
    file = disk_.open(name, Access::create, Caching::direct);
    try {
      file->reserve(bytes);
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

Segment Janitor::thin(const Segment& segment, const Thinner& thinner) {
  SegmentReader reader{disk_, log_id_, segment.file, thin_chunk_blocks * disk_.block_bytes()};
  auto header = reader.read_header();
  if (!header) throw reader.damage_at(segment.first);
  reader.set_limit(segment.bytes);

  const SegmentFile file{segment.file.number, true};
  const std::uint64_t seed = file.seed(log_id_);
  Summary summary = Summary::starting_at(file, segment.first);
  Bytes records;
  for (Index index = segment.first; index <= segment.last; ++index) {
    Entry entry = reader.read(index).to_entry();
    if (!entry.thin) entry.payload = std::make_shared<const Bytes>(thinner(entry));
    entry.thin = true;
    put_record(entry, 0, seed, [&](ByteView piece) { append(records, piece); });
    summary.add(entry);
  }

  header->own = summary;
  Bytes content = header->to_file(seed);
  const std::uint64_t records_at = content.size();
  append(content, records);
  write_atomically(disk_, file.name(), content);
  return {std::move(summary), records_at};
}

}  // namespace tw::storage
