#pragma once

// The packets that the two ends of a line exchange. docs/internals/formats.md has the layout.

#include "courier/packet.hpp"

namespace tw::net {

inline constexpr std::size_t max_early_ranges = 4;
/// It leaves room in a small packet for its number and its call.
inline constexpr std::size_t max_tick_bytes = small_packet_bytes - 12;
/// It can be repeated beside all but the longest heads, and half of it beside any.
inline constexpr std::size_t max_piece_bytes = 1144;

struct TickHead {
  bool wants_ack = false;  // Soon, and not only with the next tick that goes anyway.
  bool asks = false;       // A tick is overdue, so whatever has not come is to be repeated.
  bool is_fresh = false;   // It was not sent only to repeat or to acknowledge.
  Duration stamp{};        // The sender's clock, in whole microseconds. Each is above the last, and zero.
  Duration heard{};        // The highest stamp that has come from the other end, or zero.
  Duration since_heard{};
  std::uint64_t received = 0;  // All bytes before this have come.
  /// And so have these, which ascend. If it is full, more may have come beyond them.
  boost::container::static_vector<Range, max_early_ranges> early;
};

void pack(Bytes& out, const TickHead& head);
/// The piece's bytes are to follow.
void pack_piece_head(Bytes& out, Range piece);
/// With its head.
std::size_t packed_size(Range piece);

/// These take from the front of `tick`, and throw DecodeError.
TickHead unpack_tick_head(ByteView& tick);
Chunk unpack_piece(ByteView& tick);

}  // namespace tw::net
