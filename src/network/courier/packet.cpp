#include "courier/packet.hpp"

#include "base/varint.hpp"

namespace tw::net {
namespace {

using std::chrono::microseconds;

constexpr unsigned urgency_bits = 3;
constexpr unsigned is_trial = 4;
constexpr unsigned has_ack = 8;
constexpr unsigned has_echo = 16;
constexpr Lane padding = 0xff;
/// Never reached, and far enough from the end of the type that sums cannot wrap.
constexpr std::uint64_t greatest_number = std::uint64_t{1} << 62U;
constexpr std::uint64_t longest_delay_us = 60'000'000;

void pack(Bytes& out, const Acknowledgement& ack) {
  for (const Duration wait : {ack.delay, ack.unread})
    append_varint(out,
                  std::min<std::uint64_t>(std::chrono::floor<microseconds>(wait).count(), longest_delay_us));
  append_varint(out, ack.ranges.size());
  std::optional<std::uint64_t> above;
  for (const Range& range : ack.ranges) {
    append_varint(out, above ? *above - range.end : range.end);
    append_varint(out, range.end - range.begin);
    above = range.begin;
  }
}

void unpack(ByteView& in, Acknowledgement& ack) {
  for (Duration* wait : {&ack.delay, &ack.unread})
    *wait = microseconds{take_at_most(in, longest_delay_us, "delay")};
  const std::uint64_t count = take_at_most(in, max_ack_ranges, "number of ranges");
  if (count == 0) throw DecodeError("a packet acknowledges nothing");
  for (std::uint64_t above = greatest_number; ack.ranges.size() < count; above = ack.ranges.back().begin) {
    const std::uint64_t step = take_at_most(in, above, "range");
    const std::uint64_t end = ack.ranges.empty() ? step : above - step;
    ack.ranges.push_back({end - take_at_most(in, end, "range"), end});
  }
}

}  // namespace

std::uint64_t take_at_most(ByteView& in, std::uint64_t most, const char* what) {
  const std::uint64_t value = take_varint(in);
  if (value > most) throw DecodeError(std::string{"a packet has an impossible "} + what);
  return value;
}

void pack(Bytes& out, const PacketHead& head) {
  encode(out, head.number);
  encode(out, static_cast<std::uint8_t>(static_cast<unsigned>(head.urgency) | (head.trial ? is_trial : 0) |
                                        (head.ack ? has_ack : 0) | (head.echo ? has_echo : 0)));
  append_varint(out, head.number - head.floor);
  if (head.ack) pack(out, *head.ack);
  if (head.echo) encode(out, *head.echo);
}

void set_urgency(std::span<std::uint8_t> packet, AckUrgency urgency) {
  packet[sizeof(PacketNumber)] |= static_cast<std::uint8_t>(urgency);
}

void pack_chunk_head(Bytes& out, Lane lane, std::uint64_t offset, std::uint16_t size) {
  encode(out, lane);
  append_varint(out, offset);
  encode(out, size);
}

void pad(Bytes& out, std::size_t size) { out.resize(size, padding); }

PacketHead unpack_head(ByteView& packet) {
  PacketHead head;
  std::uint8_t flags = 0;
  decode(packet, head.number);
  decode(packet, flags);
  if (head.number >= greatest_number) throw DecodeError("a packet has an impossible number");
  if (flags >= 2 * has_echo) throw DecodeError("a packet has an unknown flag");
  head.urgency = static_cast<AckUrgency>(flags & urgency_bits);
  head.trial = (flags & is_trial) != 0;
  head.floor = head.number - take_at_most(packet, head.number, "floor");
  if ((flags & has_ack) != 0) unpack(packet, head.ack.emplace());
  if ((flags & has_echo) != 0) decode(packet, head.echo.emplace());
  return head;
}

std::optional<Chunk> unpack_chunk(ByteView& packet) {
  if (packet.empty() || packet.front() == padding) return std::nullopt;
  Chunk chunk;
  std::uint16_t size = 0;
  decode(packet, chunk.lane);
  if (chunk.lane >= max_lanes) throw DecodeError("a packet has an impossible lane");
  chunk.offset = take_at_most(packet, greatest_number, "offset");
  decode(packet, size);
  chunk.bytes = take(packet, size);
  return chunk;
}

}  // namespace tw::net
