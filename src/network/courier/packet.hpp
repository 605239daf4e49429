#pragma once

// The packets that two couriers exchange. docs/internals/formats.md has the layout.

#include <boost/container/static_vector.hpp>
#include <optional>

#include "courier/ranges.hpp"
#include "tagwarden/codec.hpp"
#include "tagwarden/time.hpp"

namespace tw::net {

/// Counts from zero in each direction of a connection. What is resent goes under a new one.
using PacketNumber = std::uint64_t;
using Lane = std::uint8_t;

inline constexpr std::size_t max_lanes = 64;
inline constexpr std::size_t max_ack_ranges = 32;
/// Any IP network carries this much in a datagram.
inline constexpr std::size_t small_packet_bytes = 1200;
inline constexpr std::size_t max_chunk_head_bytes = 13;

/// A packet travels as a datagram, or where those do not get through, as a frame on the TCP connection.
enum class Route : std::uint8_t { datagram, stream };

/// How soon the sender wants its acknowledgement.
enum class AckUrgency : std::uint8_t { never, lazily, soon, now };

/// How long the receiver may wait for a packet that goes back anyway.
constexpr Duration ack_delay(AckUrgency urgency) {
  using namespace std::chrono_literals;
  return urgency == AckUrgency::now ? 0ms : urgency == AckUrgency::soon ? 1ms : 55ms;
}

struct Acknowledgement {
  Duration delay{};                                               // Since the highest number was read.
  Duration unread{};                                              // Before that, in the socket.
  boost::container::static_vector<Range, max_ack_ranges> ranges;  // Highest first, and at least one.
};

/// Answers a trial.
struct Echo {
  std::uint32_t trial_bytes = 0;
  std::uint32_t buffer_bytes = 0;  // What the answering side's socket can hold.
};

struct PacketHead {
  PacketNumber number = 0;
  PacketNumber floor = 0;  // The sender awaits no acknowledgement below this.
  AckUrgency urgency = AckUrgency::never;
  bool trial = false;  // It asks whether a datagram of its size gets through.
  std::optional<Acknowledgement> ack;
  std::optional<Echo> echo;
};

/// Some bytes of a lane.
struct Chunk {
  Lane lane = 0;
  std::uint64_t offset = 0;
  ByteView bytes;
};

void pack(Bytes& out, const PacketHead& head);
/// For a packet whose head was packed without any.
void set_urgency(std::span<std::uint8_t> packet, AckUrgency urgency);
/// The chunk's bytes are to follow.
void pack_chunk_head(Bytes& out, Lane lane, std::uint64_t offset, std::uint16_t size);
/// Ends a packet with filling, so that `out` has `size` bytes.
void pad(Bytes& out, std::size_t size);

/// These take from the front of `packet`, and throw DecodeError.
std::uint64_t take_at_most(ByteView& in, std::uint64_t most, const char* what);
PacketHead unpack_head(ByteView& packet);
std::optional<Chunk> unpack_chunk(ByteView& packet);

}  // namespace tw::net
