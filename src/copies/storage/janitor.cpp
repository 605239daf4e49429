#include "storage/janitor.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t thin_chunk_blocks = 512;
/// A new log has about 30 small files, which its first trim retires all at once.
constexpr std::size_t max_retired_files = 64;
constexpr std::uint64_t zero_piece_bytes = std::uint64_t{1} << 20U;

/// Each piece is synced, so that a commit's own sync never has much of it to flush.
void fill_with_zeros(File& file, std::uint64_t from, std::uint64_t bytes) {
  const BlockBuffer zeros(std::min(bytes, zero_piece_bytes), 0);
  for (std::uint64_t at = from; at < bytes; at += zeros.size()) {
    file.write(at, ByteView{zeros}.first(std::min<std::uint64_t>(zeros.size(), bytes - at)));
    file.sync();
  }
}

}  // namespace

std::unique_ptr<File> Janitor::recycle(const std::string& name, std::uint64_t most_bytes) {
  const auto too_large = retired_.upper_bound(most_bytes);
  if (too_large == retired_.begin()) return nullptr;
  const std::string old_name = retired_.extract(std::prev(too_large)).mapped().name();
  auto file = disk_.open(old_name, Access::write, Caching::direct);
  if (file) disk_.rename(old_name, name);
  return file;
}

void Janitor::allot(SegmentNumber number, std::uint64_t bytes) {
  const SegmentFile file{number};
  try {
    disk_.open(file.name(), Access::create, Caching::direct)->reserve(bytes);
    retired_.emplace(bytes, file);
  } catch (const DiskFull&) {
    disk_.remove(file.name());
  }
}

Spare Janitor::prepare(SegmentNumber number, std::uint64_t bytes, bool prewrite, bool is_full) {
  const std::string name = SegmentFile{number}.name();
  std::unique_ptr<File> file = recycle(name, is_full ? least_kept_bytes_ : bytes * 2);
  if (!file) file = disk_.open(name, Access::create, Caching::direct);
  if (const std::uint64_t found = file->size(); found < bytes / 2) {
    try {
      file->reserve(bytes);
      if (prewrite)
        fill_with_zeros(*file, round_up(found, disk_.block_bytes()), round_down(bytes, disk_.block_bytes()));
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

void Janitor::retire(SegmentFile file, std::uint64_t keep_bytes) {
  if (file.thin) {
    disk_.remove(file.name());
  } else if (const auto opened = disk_.open(file.name(), Access::read, Caching::cached)) {
    retired_.emplace(opened->size(), file);
  }
  keep_at_most(keep_bytes);
}

void Janitor::keep_at_most(std::uint64_t bytes) {
  bytes = std::max(bytes, least_kept_bytes_);
  auto file = retired_.begin();
  for (std::size_t kept = 0; file != retired_.end() && file->first < bytes && kept < max_retired_files;
       ++kept, ++file)
    bytes -= file->first;
  for (; file != retired_.end(); file = retired_.erase(file)) disk_.remove(file->second.name());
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
