#include "storage/segment_writer.hpp"

namespace tw::storage {
namespace {

/// A larger group goes out in several writes, so that it is not held in memory twice.
constexpr std::size_t max_write_bytes = std::size_t{4} << 20U;

}  // namespace

void SegmentWriter::begin(SegmentFile name, std::unique_ptr<File> file, const SegmentHeader& header) {
  name_ = name;
  seed_ = name.seed(log_id_);
  file_ = std::move(file);
  tail_ = header.to_file(seed_);
  tail_at_ = 0;
  records_at_ = tail_.size();
}

void SegmentWriter::append(std::span<const Entry> entries) {
  std::uint64_t staged_at = tail_at_;
  staged_.clear();
  const auto put = [&](ByteView bytes) {
    while (!bytes.empty()) {
      if (staged_.size() == max_write_bytes) {
        file_->write(staged_at, staged_);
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
  for (std::size_t place = 0; place < entries.size(); ++place) put_record(entries[place], place, seed_, put);

  const std::size_t filled = staged_.size();
  staged_.resize(round_up(filled, block_bytes_));
  std::memset(staged_.data() + filled, 0, staged_.size() - filled);
  file_->write(staged_at, staged_);
  file_->sync();

  const std::size_t whole_blocks = round_down(filled, block_bytes_);
  tail_.clear();
  tw::append(tail_, ByteView{staged_}.first(filled).subspan(whole_blocks));
  tail_at_ = staged_at + whole_blocks;
}

}  // namespace tw::storage
