// A tunnel's packets and a line's ticks, as vehicles that were built with version 7 write and read them.

#include <gmock/gmock.h>

#include <numeric>

#include "base/ids.hpp"
#include "courier/tunnel.hpp"
#include "frozen_protocol/record.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;
using test::Record;
using testing::ElementsAre;
using testing::FieldsAre;
using Side = trust::Session::Side;

TunnelOffer fixed_offer() {
  TunnelOffer offer{.id = 0x0807060504030201, .secret = Bytes(32)};
  std::iota(offer.secret.begin(), offer.secret.end(), 100);
  return offer;
}

Tunnel tunnel_at(Side side) { return {fixed_offer(), side, 1U << 20U, 1U << 20U}; }

TEST(Version7, APacketHasItsRecordedBytes) {
  Record record{"version-7/packets.txt"};
  const Bytes offer = record.expect("TunnelOffer", to_bytes(fixed_offer()));
  EXPECT_THAT(from_bytes<TunnelOffer>(offer), FieldsAre(fixed_offer().id, fixed_offer().secret));
  using enum CallWord;
  record.expect("CallWord",
                to_bytes(std::array{open, frame, close, pause, resume, open_line, tick, deadline}));
  using enum AckUrgency;
  record.expect("AckUrgency", to_bytes(std::array{never, lazily, soon, now}));

  Bytes packet;
  pack(packet, PacketHead{.number = 1000,
                          .floor = 700,
                          .urgency = soon,
                          .trial = true,
                          .ack = Acknowledgement{250us, 3ms, {{900, 950}, {500, 890}}},
                          .echo = Echo{1400, 65'536}});
  pack_chunk_head(packet, 7, 70'000, 3);
  append(packet, Bytes{1, 2, 3});
  pad(packet, packet.size() + 2);
  packet = record.expect("a packet with every part", packet);
  ByteView rest = packet;
  const PacketHead head = unpack_head(rest);
  EXPECT_THAT(head, FieldsAre(1000, 700, soon, true, testing::_, testing::Optional(FieldsAre(1400, 65'536))));
  EXPECT_THAT(head.ack.value(), FieldsAre(250us, 3ms, ElementsAre(FieldsAre(900, 950), FieldsAre(500, 890))));
  EXPECT_THAT(unpack_chunk(rest).value(), FieldsAre(7, 70'000, ElementsAre(1, 2, 3)));
  EXPECT_FALSE(unpack_chunk(rest));
}

TEST(Version7, ATickHasItsRecordedBytes) {
  Record record{"version-7/ticks.txt"};
  for (const unsigned flag : {0, 1, 2}) {
    Bytes tick;
    pack(tick, TickHead{flag == 0, flag == 1, flag == 2, 5s, 4s, 300us, 1000, {{1100, 1300}, {1500, 1501}}});
    pack_piece_head(tick, {70'000, 70'003});
    append(tick, Bytes{1, 2, 3});
    tick = record.expect(fmt::format("a tick with flag {}", flag), tick);
    ByteView rest = tick;
    EXPECT_THAT(unpack_tick_head(rest), FieldsAre(flag == 0, flag == 1, flag == 2, 5s, 4s, 300us, 1000,
                                                  ElementsAre(FieldsAre(1100, 1300), FieldsAre(1500, 1501))));
    EXPECT_THAT(unpack_piece(rest), FieldsAre(0, 70'000, ElementsAre(1, 2, 3)));
  }
}

TEST(Version7, EachDirectionAndEraHasItsRecordedKey) {
  Record record{"version-7/keys.txt"};
  for (const bool from_caller : {true, false}) {
    for (const std::uint64_t number : {1ULL, (1ULL << 22U) - 1, 1ULL << 22U, (1ULL << 63U) + 1}) {
      Bytes plain = to_bytes(number);
      append(plain, Bytes{1, 2, 3});
      Bytes packet = plain;
      packet.resize(plain.size() + trust::PacketCipher::tag_bytes);
      trust::PacketCipher{fixed_offer().secret, from_caller ? Side::caller : Side::node}.seal(packet);
      packet = record.expect(fmt::format("{} from the {}", number, from_caller ? "client" : "node"), packet);
      trust::PacketCipher opener{fixed_offer().secret, from_caller ? Side::node : Side::caller};
      EXPECT_EQ(copy_of(opener.open(packet).value()), plain);
    }
  }
}

TEST(Version7, ATunnelOpensItsCallsWithTheRecordedPackets) {
  Record record{"version-7/tunnel.txt"};
  Tunnel client = tunnel_at(Side::caller);
  Tunnel node = tunnel_at(Side::node);
  std::vector<std::tuple<std::uint32_t, CallWord, Bytes>> words;
  const auto hear = [&](CallHead head, ByteView body) {
    words.emplace_back(head.call, head.word, copy_of(body));
  };

  client.send({9, CallWord::open}, to_bytes(ShardId{3}));
  client.send({9, CallWord::frame}, Bytes{0});
  Bytes packet;
  ASSERT_EQ(client.write(packet, 1s), Route::stream);
  node.on_stream_packet(record.expect("over TCP", packet), 1s, hear);
  EXPECT_THAT(words, ElementsAre(FieldsAre(9, CallWord::open, Bytes{3, 0, 0, 0}),
                                 FieldsAre(9, CallWord::frame, Bytes{0})));

  client.try_datagrams(1400, 1s);
  packet.clear();
  ASSERT_EQ(client.write(packet, 1s), Route::datagram);
  packet = record.expect("the first datagram", packet);
  EXPECT_EQ(node.on_datagram(packet, 1s, hear), Tunnel::Arrival::newest);
}

TEST(Version7, ALineSendsTheRecordedTicksEachWay) {
  Record record{"version-7/line.txt"};
  struct End {
    Tunnel tunnel;
    Line line;
  };
  End client{tunnel_at(Side::caller), {Side::caller, 1024}};
  End node{tunnel_at(Side::node), {Side::node, 1024}};
  const auto cross = [&](const std::string& name, End& from, End& to, Duration now) {
    Bytes datagram;
    EXPECT_TRUE(from.tunnel.write_tick(datagram, 9, from.line, now));
    datagram = record.expect(name, datagram);
    const Tunnel::Tick tick = to.tunnel.open_tick(datagram).value();
    EXPECT_EQ(tick.call, 9);
    std::vector<Bytes> frames;
    to.line.receive(tick.body, now, [&](ByteView frame) { frames.push_back(copy_of(frame)); });
    return frames;
  };

  client.line.send(Bytes{1, 2, 3}, forever);
  EXPECT_THAT(cross("a frame from the client", client, node, 1s), ElementsAre(Bytes{1, 2, 3}));
  node.line.set_receipt(1003, forever);
  node.line.send(Bytes{4, 5}, forever);
  EXPECT_THAT(cross("a receipt and a frame from the node", node, client, 1005ms), ElementsAre(Bytes{4, 5}));
  EXPECT_EQ(client.line.receipt(), 1003);
  EXPECT_EQ(client.line.held(), 0);
}

}  // namespace
}  // namespace tw::net
