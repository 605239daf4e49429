#include "storage/segment_writer.hpp"

namespace tw::storage {
namespace {

/// A larger group goes out in several writes, so that it is not held in memory twice.
constexpr std::size_t max_write_bytes = std::size_t{4} << 20U;

}  // namespace

void SegmentWriter::begin(SegmentFile name, std::unique_ptr<File> file, const SegmentHeader& header) {
  end();
  active_ = true;
  name_ = name;
  seed_ = name.seed(log_id_);
  files_.push_back(std::move(file));
  tail_ = header.to_file(seed_);
  tail_at_ = 0;
  records_at_ = tail_.size();
}

void SegmentWriter::end() {
  invariant(files_in_sync_ == 0, "a segment ends only once it is synced");
  active_ = false;
  files_.clear();
}

void SegmentWriter::note_synced() {
  std::ranges::rotate(files_, files_.begin() + 1);
  --files_in_sync_;
}

File& SegmentWriter::append(std::span<const Entry> entries, std::size_t unsynced_before) {
  if (files_in_sync_ == files_.size()) {
    auto another = disk_.open(name_.name(), Access::write, Caching::direct);
    if (!another) throw Damaged("{} is missing", disk_.describe(name_.name()));
    files_.push_back(std::move(another));
  }
  File& file = *files_[files_in_sync_];
  std::uint64_t staged_at = tail_at_;
  staged_.clear();
  const auto put = [&](ByteView bytes) {
    while (!bytes.empty()) {
      if (staged_.size() == max_write_bytes) {
        file.write(staged_at, staged_);
        staged_at += staged_.size();
        staged_.clear();
      }
      const std::size_t used = staged_.size();
      const std::size_t count = std::min(bytes.size(), max_write_bytes - used);
      staged_.resize(used + count);
      std::memcpy(&staged_[used], bytes.data(), count);
      bytes = bytes.subspan(count);
    }
  };
  put(tail_);
  for (std::size_t place = 0; place < entries.size(); ++place)
    put_record(entries[place], unsynced_before + place, seed_, put);

  const std::size_t filled = staged_.size();
  // Zeros follow the last record, so that what a recycled file held does not pass for a torn write.
  staged_.resize(round_up(filled + 1, disk_.block_bytes()));
  std::memset(staged_.data() + filled, 0, staged_.size() - filled);
  file.write(staged_at, staged_);

  const std::size_t whole_blocks = round_down(filled, disk_.block_bytes());
  tail_.clear();
  tw::append(tail_, ByteView{staged_}.first(filled).subspan(whole_blocks));
  tail_at_ = staged_at + whole_blocks;
  ++files_in_sync_;
  return file;
}

}  // namespace tw::storage
