#include "history/compressed.hpp"

#include <zstd.h>

#include "base/error.hpp"
#include "history/room.hpp"
#include "tagwarden/codec.hpp"

namespace tw::history {

Bytes compress(ByteView bytes) {
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  invariant(ZSTD_isError(size) == 0, "zstd cannot compress");
  frame.resize(size);
  return frame;
}

Bytes expand(ByteView compressed) {
  const std::uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > most_state_bytes) throw DecodeError("compressed bytes have no valid size");
  Bytes bytes(size);
  if (ZSTD_decompress(bytes.data(), size, compressed.data(), compressed.size()) != size)
    throw DecodeError("compressed bytes cannot be expanded");
  return bytes;
}

}  // namespace tw::history
