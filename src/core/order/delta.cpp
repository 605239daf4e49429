#include "order/delta.hpp"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <memory>
#include <ranges>

#include "base/error.hpp"
#include "history/room.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

constexpr std::size_t least_packed_bytes = 256;
/// Beyond this, zstd's quick search forgets most of the prefix.
constexpr std::size_t most_bytes_for_quick_search = std::size_t{128} << 10U;
/// It spans two of the largest states.
constexpr int window_bits = std::bit_width(history::most_state_bytes);

Bytes pack(ByteView prefix, ByteView bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx};
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_bits);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching,
                         prefix.size() > most_bytes_for_quick_search ? 1 : 0);
  ZSTD_CCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  invariant(ZSTD_isError(size) == 0, "zstd cannot pack a state");
  frame.resize(size);
  return frame;
}

void unpack(ByteView prefix, ByteView frame, Bytes& out) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx};
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > history::most_state_bytes) throw DecodeError("a saved state has no valid size");
  ZSTD_DCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  if (ZSTD_decompressDCtx(context.get(), grow(out, size), size, frame.data(), frame.size()) != size)
    throw DecodeError("a saved state cannot be unpacked");
}

std::uint32_t common_start(const auto& one, const auto& other) {
  return static_cast<std::uint32_t>(std::ranges::mismatch(one, other).in1 - one.begin());
}

ByteView middle_of(ByteView bytes, const history::Delta& delta) {
  return bytes.subspan(delta.front, bytes.size() - delta.front - delta.back);
}

}  // namespace

history::Delta delta_between(ByteView before, ByteView after) {
  history::Delta delta{common_start(before, after)};
  delta.back = common_start(before.subspan(delta.front) | std::views::reverse,
                            after.subspan(delta.front) | std::views::reverse);
  before = middle_of(before, delta);
  after = middle_of(after, delta);
  delta.packed = std::min(before.size(), after.size()) >= least_packed_bytes;
  delta.middle = delta.packed ? pack(before, after) : copy_of(after);
  return delta;
}

Bytes apply_delta(ByteView before, const history::Delta& delta) {
  if (std::size_t{delta.front} + delta.back > before.size())
    throw DecodeError("a saved state keeps more than the one before it has");
  Bytes after = copy_of(before.first(delta.front));
  if (delta.packed) {
    unpack(middle_of(before, delta), delta.middle, after);
  } else {
    append(after, delta.middle);
  }
  append(after, before.last(delta.back));
  return after;
}

std::uint32_t checksum_of(ByteView bytes) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace tw::order
