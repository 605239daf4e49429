// Packets from a peer, fed to a courier that has packets of its own on their way.

#include "base/error.hpp"
#include "courier/courier.hpp"
#include "fuzz/targets.hpp"

namespace tw::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_frame_bytes = 100'000;
constexpr std::size_t packet_bytes = 1300;

net::Courier new_courier() {
  net::Courier courier{max_frame_bytes, max_frame_bytes};
  courier.set_datagram_limit(packet_bytes, {});
  return courier;
}

/// One turn of a courier that always has something to say.
std::vector<Bytes> speak(net::Courier& courier, Duration now, std::size_t frame_bytes) {
  courier.send(static_cast<net::Flow>(now / 1ms % 3), Bytes(frame_bytes, 7), nullptr);
  courier.expire(now);
  std::vector<Bytes> packets{{}};
  while (courier.write(packets.back(), now)) packets.emplace_back();
  packets.pop_back();
  return packets;
}

}  // namespace

/// The input is a row of turns. Each is a number of milliseconds, and the packets that then arrive.
void take_packets(ByteView input) {
  net::Courier courier = new_courier();
  for (Duration now{}; !input.empty();) {
    std::uint8_t waited = 0;
    std::vector<Bytes> packets;
    decode(input, waited);
    decode(input, packets);
    now += waited * 1ms;
    for (const Bytes& packet : packets) {
      courier.receive(
          packet, waited % 2 == 0 ? net::Route::datagram : net::Route::stream, now,
          [](ByteView frame) { invariant(frame.size() <= max_frame_bytes, "frames have a limit"); });
    }
    for (const Bytes& packet : speak(courier, now, 3000)) {
      ByteView rest = packet;
      try {
        net::unpack_head(rest);
        while (net::unpack_chunk(rest)) {
        }
      } catch (const DecodeError&) {
        invariant(false, "whatever a courier is told, its own packets are sound");
      }
    }
  }
}

std::vector<Bytes> sample_packets() {
  std::vector<Bytes> samples;
  for (const std::size_t lost_every : {3, 7, 1000}) {
    net::Courier ours = new_courier();
    net::Courier theirs = new_courier();
    Bytes& sample = samples.emplace_back();
    std::size_t count = 0;
    const auto carry = [&](std::vector<Bytes> packets, net::Courier& to, Duration now) {
      std::erase_if(packets, [&](const Bytes& /*packet*/) { return ++count % lost_every == 0; });
      for (const Bytes& packet : packets) to.receive(packet, net::Route::datagram, now, [](ByteView) {});
      return packets;
    };
    for (Duration now = 4ms; now < 60ms; now += 4ms) {
      encode(sample, std::uint8_t{4});
      encode(sample, carry(speak(theirs, now, 5), ours, now));
      carry(speak(ours, now, 3000), theirs, now);
    }
  }
  return samples;
}

}  // namespace tw::fuzz
