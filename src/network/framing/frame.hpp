#pragma once

// On a connection, a frame is its size in four little-endian bytes, then that many bytes.

#include <algorithm>
#include <optional>
#include <span>
#include <string>

#include "tagwarden/codec.hpp"

namespace tw::framing {

inline constexpr std::size_t frame_prefix_bytes = sizeof(std::uint32_t);

/// Appends a frame that holds the encoded `value`.
template <class T>
void append_frame(Bytes& out, const T& value) {
  encode(out, std::uint32_t{0});
  const std::size_t start = out.size();
  encode(out, value);
  const auto size = static_cast<std::uint32_t>(out.size() - start);
  std::memcpy(&out[start - frame_prefix_bytes], &size, sizeof size);
}

/// Cuts a stream into frames. Read into `space`, report it with `filled`, then call `next` until it is empty.
class FrameReader {
 public:
  explicit FrameReader(std::size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  void set_limit(std::size_t max_frame_bytes) { max_frame_bytes_ = max_frame_bytes; }

  /// Room for the next read. It grows with the bytes that have really come, never with a size that a frame
  /// only claims. Views from `next` end here.
  std::span<std::uint8_t> space() {
    const std::size_t held = end_ - start_;
    if (held == 0) {
      start_ = end_ = 0;
      if (buffer_.size() > most_kept_bytes) buffer_ = Bytes(most_kept_bytes);
    }
    if (filled_up_ || buffer_.empty()) {
      const bool crowded = buffer_.size() < most_kept_bytes || held > buffer_.size() / 2;
      if (start_ > 0) std::memmove(buffer_.data(), buffer_.data() + start_, held);
      start_ = 0;
      end_ = held;
      if (crowded) buffer_.resize(std::max(first_bytes, buffer_.size() * 2));
      filled_up_ = false;
    }
    return std::span{buffer_}.subspan(end_);
  }

  void filled(std::size_t bytes) {
    end_ += bytes;
    filled_up_ = end_ == buffer_.size();
  }

  /// The next whole frame, if it has come. Throws DecodeError for one that is over the limit.
  std::optional<ByteView> next() {
    ByteView held = ByteView{buffer_}.subspan(start_, end_ - start_);
    if (held.size() < frame_prefix_bytes) return std::nullopt;
    const auto size = from_bytes<std::uint32_t>(take(held, frame_prefix_bytes));
    if (size > max_frame_bytes_) {
      throw DecodeError("a frame of " + std::to_string(size) + " bytes is over the limit of " +
                        std::to_string(max_frame_bytes_));
    }
    if (held.size() < size) return std::nullopt;
    start_ += frame_prefix_bytes + size;
    return held.first(size);
  }

 private:
  static constexpr std::size_t first_bytes = std::size_t{4} << 10U;
  static constexpr std::size_t most_kept_bytes = std::size_t{2} << 20U;

  std::size_t max_frame_bytes_;
  Bytes buffer_;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
  bool filled_up_ = false;
};

}  // namespace tw::framing
