#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

namespace tw {

/// A byte buffer. `resize` leaves the new bytes uninitialised.
using Bytes = std::vector<std::uint8_t, boost::noinit_adaptor<std::allocator<std::uint8_t>>>;
using ByteView = std::span<const std::uint8_t>;
using SharedBytes = std::shared_ptr<const Bytes>;

/// The largest encoded message.
inline constexpr std::size_t max_payload_bytes = std::size_t{1} << 20U;

/// Makes room for `size` more bytes and returns where they start.
inline std::uint8_t* grow(Bytes& bytes, std::size_t size) {
  const std::size_t used = bytes.size();
  bytes.resize(used + size);
  return bytes.data() + used;
}

inline void append(Bytes& bytes, ByteView more) {
  if (!more.empty()) std::memcpy(grow(bytes, more.size()), more.data(), more.size());
}

inline Bytes copy_of(ByteView view) {
  Bytes bytes;
  append(bytes, view);
  return bytes;
}

}  // namespace tw
