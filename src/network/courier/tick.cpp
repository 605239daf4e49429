#include "courier/tick.hpp"

#include "base/varint.hpp"

namespace tw::net {
namespace {

constexpr unsigned tick_wants_ack = 1;
constexpr unsigned tick_asks = 2;
constexpr unsigned tick_is_fresh = 4;
constexpr unsigned early_count_shift = 3;
/// Over a century, and small enough that sums cannot wrap.
constexpr std::uint64_t latest_microsecond = std::uint64_t{1} << 52U;
constexpr std::uint64_t greatest_offset = std::uint64_t{1} << 55U;
/// No range lies further out, since a lane takes no bytes from there.
constexpr std::uint64_t longest_step = (std::uint64_t{1} << 28U) - 1;

constexpr std::size_t longest_tick_head = 1 + 3 * varint_bytes(latest_microsecond) +
                                          varint_bytes(greatest_offset) +
                                          2 * max_early_ranges * varint_bytes(longest_step);
static_assert(longest_tick_head + max_chunk_head_bytes + max_piece_bytes / 2 <= max_tick_bytes);

}  // namespace

void pack(Bytes& out, const TickHead& head) {
  std::uint8_t* at = grow(out, longest_tick_head);
  *at++ =
      static_cast<std::uint8_t>((head.wants_ack ? tick_wants_ack : 0) | (head.asks ? tick_asks : 0) |
                                (head.is_fresh ? tick_is_fresh : 0) | head.early.size() << early_count_shift);
  for (const Duration time : {head.stamp, head.heard, head.since_heard})
    at = put_varint(at, std::chrono::floor<std::chrono::microseconds>(time).count());
  at = put_varint(at, head.received);
  std::uint64_t before = head.received;
  for (const Range& range : head.early) {
    at = put_varint(at, range.begin - std::exchange(before, range.end));
    at = put_varint(at, range.end - range.begin);
  }
  out.resize(static_cast<std::size_t>(at - out.data()));
}

void pack_piece_head(Bytes& out, Range piece) {
  append_varint(out, piece.begin);
  append_varint(out, piece.end - piece.begin);
}

std::size_t packed_size(Range piece) {
  const std::size_t size = piece.end - piece.begin;
  return varint_bytes(piece.begin) + varint_bytes(size) + size;
}

TickHead unpack_tick_head(ByteView& tick) {
  const unsigned flags = take(tick, 1).front();
  if (flags >> early_count_shift > max_early_ranges) throw DecodeError("a tick has an unknown flag");
  TickHead head{.wants_ack = (flags & tick_wants_ack) != 0,
                .asks = (flags & tick_asks) != 0,
                .is_fresh = (flags & tick_is_fresh) != 0};
  for (Duration* time : {&head.stamp, &head.heard, &head.since_heard})
    *time = std::chrono::microseconds{take_at_most(tick, latest_microsecond, "time")};
  head.received = take_at_most(tick, greatest_offset, "offset");
  for (std::uint64_t before = head.received; head.early.size() < flags >> early_count_shift;) {
    const std::uint64_t begin = before + take_at_most(tick, longest_step, "range");
    before = begin + take_at_most(tick, longest_step, "range");
    head.early.push_back({begin, before});
  }
  return head;
}

Chunk unpack_piece(ByteView& tick) {
  const std::uint64_t offset = take_at_most(tick, greatest_offset, "offset");
  const std::uint64_t size = take_varint(tick);
  return {.offset = offset, .bytes = take(tick, size)};
}

}  // namespace tw::net
