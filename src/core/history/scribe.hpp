#pragma once

#include <algorithm>

#include "base/varint.hpp"

namespace tw::history {

/// A buffer for millions of small appends. Unlike a vector's `resize`, each is a comparison and a store.
class Scribe {
 public:
  /// Varints.
  template <class... Numbers>
  void number(Numbers... numbers) {
    std::uint8_t* end = room(sizeof...(numbers) * max_varint_bytes);
    ((end = put_varint(end, numbers)), ...);
    size_ = static_cast<std::size_t>(end - storage_.data());
  }

  void bytes(ByteView more) {
    if (more.empty()) return;
    std::memcpy(room(more.size()), more.data(), more.size());
    size_ += more.size();
  }

  /// Appends what `write` does, after its size as a varint.
  template <class Write>
  void sized(const Write& write) {
    const std::size_t size_at = size_;
    number(0U);
    write();
    const std::size_t size = size_ - size_at - 1;
    if (const std::size_t extra = varint_bytes(size) - 1; extra > 0) {
      std::uint8_t* body = room(extra) - size;
      std::memmove(body + extra, body, size);
      size_ += extra;
    }
    put_varint(&storage_[size_at], size);
  }

  [[nodiscard]] ByteView view() const { return {storage_.data(), size_}; }
  [[nodiscard]] std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

 private:
  std::uint8_t* room(std::size_t bytes) {
    if (size_ + bytes > storage_.size()) [[unlikely]]
      enlarge(bytes);
    return storage_.data() + size_;
  }
  [[gnu::noinline]] void enlarge(std::size_t bytes) {
    // With this allocator, `resize` would move the bytes one by one.
    Bytes larger(size_ + std::max(size_, bytes));
    if (size_ > 0) std::memcpy(larger.data(), storage_.data(), size_);
    storage_ = std::move(larger);
  }

  Bytes storage_;
  std::size_t size_ = 0;
};

}  // namespace tw::history
