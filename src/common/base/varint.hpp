#pragma once

#include <bit>
#include <cstdint>

#include "tagwarden/codec.hpp"

namespace tw {

inline constexpr std::size_t max_varint_bytes = 10;

constexpr std::size_t varint_bytes(std::uint64_t value) { return (std::bit_width(value | 1U) + 6) / 7; }

/// Counts 0, -1, 1, -2 and so on, so that a small number of either sign makes a short varint.
constexpr std::uint64_t zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1U ^ static_cast<std::uint64_t>(value >> 63U);
}
constexpr std::int64_t unzigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1U ^ -(code & 1U));
}

/// Writes seven bits to a byte, lowest first, and returns the new end.
inline std::uint8_t* put_varint(std::uint8_t* out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7U) *out++ = static_cast<std::uint8_t>(value | 0x80U);
  *out++ = static_cast<std::uint8_t>(value);
  return out;
}

inline void append_varint(Bytes& out, std::uint64_t value) {
  const std::uint8_t* end = put_varint(grow(out, max_varint_bytes), value);
  out.resize(static_cast<std::size_t>(end - out.data()));
}

/// Joins the low seven bits of each byte.
constexpr std::uint64_t join_sevens(std::uint64_t word) {
  word = (word & 0x007F007F007F007FU) | (word & 0x7F007F007F007F00U) >> 1U;
  word = (word & 0x00003FFF00003FFFU) | (word & 0x3FFF00003FFF0000U) >> 2U;
  return (word & 0x000000000FFFFFFFU) | (word & 0x0FFFFFFF00000000U) >> 4U;
}

inline std::uint64_t take_long_varint(ByteView& in) {
  // A whole word at once, since the processor would guess a loop's length wrongly.
  if (std::uint64_t word = 0; in.size() >= sizeof word) {
    std::memcpy(&word, in.data(), sizeof word);
    if (const std::uint64_t ends = ~word & 0x8080808080808080U) {
      in = in.subspan(static_cast<std::size_t>(std::countr_zero(ends)) / 8 + 1);
      return join_sevens(word & (ends ^ (ends - 1)));
    }
  }
  std::uint64_t value = 0;
  for (std::size_t used = 0; used < in.size() && used < max_varint_bytes; ++used) {
    value |= std::uint64_t{in[used] & 0x7FU} << (7 * used);
    if (in[used] < 0x80) {
      in = in.subspan(used + 1);
      return value;
    }
  }
  throw DecodeError("a number does not end");
}

[[gnu::always_inline]] inline std::uint64_t take_varint(ByteView& in) {
  if (in.empty() || in[0] >= 0x80) return take_long_varint(in);
  const std::uint8_t value = in[0];
  in = in.subspan(1);
  return value;
}

}  // namespace tw
