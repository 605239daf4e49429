#pragma once

#include "storage/disk.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// The whole blocks around some bytes of a file, to be written again. That also cures one that is unreadable.
class Blocks {
 public:
  Blocks(File& file, std::uint64_t from, std::uint64_t until, std::size_t block_bytes)
      : file_(file),
        at_(round_down(from, block_bytes)),
        from_(from),
        bytes_(round_up(until, block_bytes) - at_, 0),
        whole_(salvage(file, at_, bytes_, block_bytes).whole) {}

  /// If not, those that could not be read are zeros.
  [[nodiscard]] bool whole() const { return whole_; }
  void replace_by(ByteView bytes) { std::ranges::copy(bytes, &bytes_[from_ - at_]); }
  /// Waits until they are durable.
  void write() {
    file_.write(at_, bytes_);
    file_.sync();
  }

 private:
  File& file_;
  std::uint64_t at_;
  std::uint64_t from_;
  BlockBuffer bytes_;
  bool whole_;
};

}  // namespace tw::storage
