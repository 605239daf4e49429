// What a node's end of a tunnel may be sent: by its client, who has the key, and by anybody else.

#include "base/error.hpp"
#include "courier/tunnel.hpp"
#include "fuzz/targets.hpp"

namespace tw::fuzz {
namespace {

using namespace std::chrono_literals;
using Side = trust::Session::Side;

constexpr std::size_t max_body_bytes = 5000;

net::TunnelOffer offer() { return {77, Bytes(32, 1)}; }

}  // namespace

/// The input is a row of packets. Each comes as it is, from a stranger, and then sealed.
void take_tunnel_packets(ByteView input) {
  net::Tunnel node{offer(), Side::node, max_body_bytes, max_body_bytes};
  trust::PacketCipher client{offer().secret, Side::caller};
  Duration now{};
  node.try_datagrams(1472, now);
  const auto echo = [&](net::CallHead head, ByteView body) {
    invariant(body.size() <= max_body_bytes, "frames have a limit");
    node.send(head, body);
  };
  for (const Bytes& packet : from_bytes<std::vector<Bytes>>(input)) {
    Bytes datagram = to_bytes(offer().id);
    append(datagram, packet);
    Bytes forged = datagram;
    const Duration due = node.courier().due();
    invariant(
        node.on_datagram(forged, now, echo) == net::Tunnel::Arrival::refused && node.courier().due() == due,
        "a datagram without its seal changes nothing");
    if (packet.size() < trust::PacketCipher::number_bytes) throw DecodeError("the packet has no number");
    datagram.resize(datagram.size() + trust::PacketCipher::tag_bytes, 0);
    client.seal(std::span{datagram}.subspan(sizeof offer().id));
    Bytes replayed = datagram;
    node.on_datagram(datagram, now += 3ms, echo);
    invariant(node.on_datagram(replayed, now, echo) == net::Tunnel::Arrival::refused, "none is taken twice");
    node.expire(now);
    for (Bytes answer; node.write(answer, now);) answer.clear();
  }
}

std::vector<Bytes> sample_tunnel_packets() {
  net::Tunnel client{offer(), Side::caller, max_body_bytes, max_body_bytes};
  std::vector<Bytes> packets;
  for (std::uint32_t call = 1; call < 12; ++call) {
    client.send({call, net::CallWord::open}, to_bytes(call));
    client.send({call}, Bytes(std::size_t{call} * call, 7));
    client.send({call, call % 2 == 0 ? net::CallWord::pause : net::CallWord::close});
    client.write(packets.emplace_back(), {});
  }
  return {to_bytes(packets)};
}

}  // namespace tw::fuzz
