#pragma once

#include <cstdint>

#include "tagwarden/codec.hpp"

namespace tw::history {

inline constexpr std::size_t max_varint_bytes = 10;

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

inline std::uint64_t take_varint(ByteView& in) {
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

}  // namespace tw::history
