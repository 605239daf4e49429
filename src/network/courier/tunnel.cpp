#include "courier/tunnel.hpp"

namespace tw::net {
namespace {

constexpr std::size_t id_bytes = sizeof(TunnelOffer::id);
constexpr std::size_t datagram_overhead = id_bytes + trust::PacketCipher::tag_bytes;
constexpr std::size_t call_head_bytes = sizeof(CallHead::call) + sizeof(CallWord);
/// A loss holds up only the calls that share its lane.
constexpr std::size_t tunnel_lanes = 8;
/// Most clients never have this much to send, and trying large datagrams would be all of their traffic.
constexpr std::uint64_t bulk_bytes = small_packet_bytes * 3 / 2;
/// Ticks count from here. No courier gets so far, so the two never share a key or a nonce.
constexpr PacketNumber first_tick = PacketNumber{1} << 63U;
/// A line that is unanswered for this long has the courier find out whether datagrams still get through.
constexpr Duration stalled_after = std::chrono::milliseconds{250};
/// More than a line's window. Past it the stream is stuck, and the line will repeat what is left out.
constexpr std::uint64_t most_held_for_ticks = 256U << 10U;

}  // namespace

Tunnel::Tunnel(const TunnelOffer& offer, trust::Session::Side side, std::size_t max_body_bytes,
               std::size_t buffer_bytes)
    : id_(offer.id),
      next_tick_(first_tick),
      tick_cipher_(offer.secret, side),
      cipher_(tick_cipher_),
      courier_(call_head_bytes + max_body_bytes, buffer_bytes, tunnel_lanes) {}

std::uint64_t Tunnel::id_in(ByteView datagram) {
  return datagram.size() < id_bytes ? 0 : from_bytes<std::uint64_t>(datagram.first(id_bytes));
}

void Tunnel::try_datagrams(std::size_t largest, Duration now) {
  untried_limit_ =
      std::clamp(largest, small_packet_bytes + datagram_overhead, max_datagram_bytes) - datagram_overhead;
  courier_.set_datagram_limit(small_packet_bytes, now);
}

void Tunnel::send(CallHead head, ByteView body) {
  boost::container::small_vector<std::uint8_t, 1024> frame(call_head_bytes);
  std::memcpy(frame.data(), &head.call, sizeof head.call);
  frame.back() = static_cast<std::uint8_t>(head.word);
  SharedBytes shared;
  if (call_head_bytes + body.size() <= frame.capacity()) {
    frame.insert(frame.end(), body.begin(), body.end());
  } else {
    shared = std::make_shared<const Bytes>(copy_of(body));
  }
  courier_.send(head.call % tunnel_lanes, {frame.data(), frame.size()}, shared);
}

/// A replayed datagram costs a look-up, and a forged one its decryption.
Tunnel::Arrival Tunnel::on_datagram(std::span<std::uint8_t> datagram, Duration now, const Deliver& deliver) {
  if (datagram.size() < id_bytes + sizeof(PacketNumber) || id_in(datagram) != id_) return Arrival::refused;
  datagram = datagram.subspan(id_bytes);
  const auto number = from_bytes<PacketNumber>(datagram.first(sizeof(PacketNumber)));
  if (number >= first_tick || !courier_.is_fresh(number)) return Arrival::refused;
  const std::optional<ByteView> packet = cipher_.open(datagram);
  if (!packet) return Arrival::refused;
  receive(*packet, Route::datagram, now, deliver);
  newest_ = std::max(newest_, number);
  return number == newest_ ? Arrival::newest : Arrival::overtaken;
}

void Tunnel::on_stream_packet(ByteView packet, Duration now, const Deliver& deliver) {
  receive(packet, Route::stream, now, deliver);
}

void Tunnel::receive(ByteView packet, Route route, Duration now, const Deliver& deliver) {
  courier_.receive(packet, route, now, [&deliver](ByteView frame) {
    std::uint32_t call = 0;
    std::uint8_t word = 0;
    decode(frame, call);
    decode(frame, word);
    if (word > static_cast<std::uint8_t>(CallWord::deadline))
      throw DecodeError("a frame is of no known kind");
    deliver({call, static_cast<CallWord>(word)}, frame);
  });
  is_on_stream_ = courier_.route().route() == Route::stream;
}

/// A deadline leaves time for one repair and seldom for two, so the first goes twice.
void Tunnel::expire(Duration heard) {
  const bool had_probed = courier_.probes() > 0;
  courier_.expire(heard);
  if (!had_probed && courier_.probes() > 0) doubles_next_ = true;
}

std::optional<Route> Tunnel::write(Bytes& out, Duration now) {
  if (!double_.empty()) {
    append(out, std::exchange(double_, {}));
    return Route::datagram;
  }
  if (untried_limit_ > 0 && courier_.held() > bulk_bytes && left_to_double_ == 0)
    courier_.set_datagram_limit(std::exchange(untried_limit_, 0), now);
  const std::size_t start = out.size();
  encode(out, id_);
  const std::optional<Route> route = courier_.write(out, now);
  is_on_stream_ = courier_.route().route() == Route::stream;
  if (route == Route::datagram) {
    grow(out, trust::PacketCipher::tag_bytes);
    cipher_.seal(std::span{out}.subspan(start + id_bytes));
    if (courier_.take_urgency() || doubles_next_ || left_to_double_ > 0)
      double_ = copy_of(ByteView{out}.subspan(start));
    if (left_to_double_ > 0) --left_to_double_;
  } else {
    const auto id = out.begin() + static_cast<std::ptrdiff_t>(start);
    out.erase(id, id + id_bytes);
  }
  doubles_next_ = false;
  return route;
}

bool Tunnel::is_tick(ByteView datagram) {
  return datagram.size() >= id_bytes + sizeof(PacketNumber) &&
         from_bytes<PacketNumber>(datagram.subspan(id_bytes, sizeof(PacketNumber))) >= first_tick;
}

std::optional<Tunnel::Tick> Tunnel::open_tick(std::span<std::uint8_t> datagram) {
  if (!is_tick(datagram) || id_in(datagram) != id_) return std::nullopt;
  datagram = datagram.subspan(id_bytes);
  const auto number = from_bytes<PacketNumber>(datagram.first(sizeof(PacketNumber)));
  if (!ticks_.is_fresh(number)) return std::nullopt;
  const std::optional<ByteView> packet = tick_cipher_.open(datagram);
  Tick tick;
  if (!packet || packet->size() < sizeof number + sizeof tick.call) return std::nullopt;
  tick.body = packet->subspan(sizeof number);
  decode(tick.body, tick.call);
  tick.is_newest = ticks_.add(number);
  return tick;
}

bool Tunnel::write_tick(Bytes& out, std::uint32_t call, Line& line, Duration now) {
  if (now < line.due()) return false;
  struct Head {
    std::uint64_t id;
    PacketNumber number;
    std::uint32_t call;
  };
  const std::size_t start = out.size();
  encode(out, Head{id_, next_tick_, call});
  const std::size_t body = out.size();
  if (!line.write(out, now)) {
    out.resize(start);
    return false;
  }
  ++next_tick_;
  if (is_on_stream_ ? courier_.held() < most_held_for_ticks
                    : line.unanswered_since() < now - stalled_after && courier_.held() == 0) {
    send({call, CallWord::tick}, ByteView{out}.subspan(body));
    has_news_ = true;
  }
  grow(out, trust::PacketCipher::tag_bytes);
  tick_cipher_.seal(std::span{out}.subspan(start + id_bytes));
  return true;
}

}  // namespace tw::net
