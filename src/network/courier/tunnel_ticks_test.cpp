#include <gmock/gmock.h>

#include <deque>
#include <numeric>

#include "courier/tunnel.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Two ends of a tunnel with one line, and a wire between them that takes 2 ms.
class TicksInTunnel : public testing::Test {
 protected:
  static constexpr std::uint32_t call = 7;

  struct End {
    End(const TunnelOffer& offer, trust::Session::Side side)
        : tunnel(offer, side, 100'000, 100'000), line(side, 100'000) {}

    Tunnel tunnel;
    Line line;
    std::deque<std::tuple<Duration, Route, Bytes>> arriving;
    std::vector<std::uint32_t> got;
    bool is_blocked = false;  // Its datagrams are lost.
    std::size_t courier_packets = 0;
  };

  TicksInTunnel() {
    for (End* end : {&client_, &node_}) end->tunnel.try_datagrams(1472, now_);
    run_for(200ms);
  }

  void take(End& end, ByteView tick) const {
    end.line.receive(tick, now_,
                     [&](ByteView frame) { end.got.push_back(from_bytes<std::uint32_t>(frame)); });
  }

  std::optional<Tunnel::Tick> give(End& end, Bytes datagram) const {
    const std::optional<Tunnel::Tick> tick = end.tunnel.open_tick(datagram);
    if (tick) take(end, tick->body);
    return tick;
  }

  void turn(End& end, End& other) {
    const auto deliver = [&](CallHead head, ByteView body) {
      EXPECT_EQ(head.word, CallWord::tick);
      EXPECT_EQ(head.call, call);
      take(end, body);
    };
    for (; !end.arriving.empty() && std::get<0>(end.arriving.front()) <= now_; end.arriving.pop_front()) {
      auto& [due, route, packet] = end.arriving.front();
      if (route == Route::stream) {
        end.tunnel.on_stream_packet(packet, now_, deliver);
      } else if (Tunnel::is_tick(packet)) {
        give(end, packet);
      } else {
        end.tunnel.on_datagram(packet, now_, deliver);
      }
    }
    const auto transmit = [&](Route route, Bytes& packet) {
      if (route == Route::stream ? has_stream_ : !end.is_blocked)
        other.arriving.emplace_back(now_ + 2ms, route, packet);
      packet.clear();
    };
    Bytes packet;
    while (end.tunnel.write_tick(packet, call, end.line, now_)) transmit(Route::datagram, packet);
    if (!end.tunnel.take_news() && now_ < end.tunnel.courier().due()) return;
    end.tunnel.expire(now_);
    for (; const std::optional<Route> route = end.tunnel.write(packet, now_); ++end.courier_packets)
      transmit(*route, packet);
  }

  void run_for(Duration time) {
    for (const Duration until = now_ + time; now_ < until; now_ += 500us) {
      turn(client_, node_);
      turn(node_, client_);
    }
  }

  void tick_for(Duration time) {
    for (const Duration until = now_ + time; now_ < until; run_for(10ms), ++ticks_) {
      for (End* end : {&client_, &node_}) end->line.send(to_bytes(ticks_), now_ + 30ms);
    }
  }

  void expect_all_to_have_come() {
    std::vector<std::uint32_t> all(ticks_);
    std::iota(all.begin(), all.end(), 0);
    EXPECT_EQ(node_.got, all);
    EXPECT_EQ(client_.got, all);
  }

  Bytes datagram_with(End& end, std::uint32_t value) const {
    end.line.send(to_bytes(value));
    Bytes datagram;
    EXPECT_TRUE(end.tunnel.write_tick(datagram, call, end.line, now_));
    return datagram;
  }

  const TunnelOffer offer_{77, trust::PacketCipher::make_secret()};
  End client_{offer_, trust::Session::Side::caller};
  End node_{offer_, trust::Session::Side::node};
  Duration now_ = 1s;
  bool has_stream_ = true;
  std::uint32_t ticks_ = 0;
};

TEST_F(TicksInTunnel, OneThatIsChangedAnywhereOrCutShortOrReplayedChangesNothing) {
  const Bytes genuine = datagram_with(client_, 5);
  const auto is_refused = [&](Bytes datagram) {
    return !give(node_, datagram) && node_.tunnel.on_datagram(datagram, now_, [](CallHead, ByteView) {
      ADD_FAILURE();
    }) == Tunnel::Arrival::refused;
  };
  for (std::size_t place = 0; place < genuine.size(); ++place) {
    EXPECT_TRUE(is_refused(copy_of(ByteView{genuine}.first(place))));
    for (unsigned bit = 0; bit < 8; ++bit) {
      Bytes forged = genuine;
      forged[place] ^= 1U << bit;
      EXPECT_TRUE(is_refused(forged));
    }
  }
  EXPECT_TRUE(is_refused(datagram_with(node_, 6))) << "its own";
  EXPECT_THAT(give(node_, genuine), testing::Optional(testing::Field(&Tunnel::Tick::call, call)));
  EXPECT_TRUE(is_refused(genuine));
  EXPECT_THAT(node_.got, ElementsAre(5));
}

TEST_F(TicksInTunnel, OnlyTheNewestSaysWhereTheClientIsAndAVeryOldOneIsRefused) {
  std::vector<Bytes> datagrams;
  for (std::uint32_t call_number = 0; call_number < 66; ++call_number) {
    client_.line = {trust::Session::Side::caller, 100};
    datagrams.push_back(datagram_with(client_, call_number));
  }
  EXPECT_TRUE(give(node_, datagrams[65]).value().is_newest);
  EXPECT_FALSE(give(node_, datagrams[1]));
  EXPECT_FALSE(give(node_, datagrams[2]).value().is_newest);
  EXPECT_FALSE(give(node_, datagrams[2]));
}

TEST_F(TicksInTunnel, TheyLeaveTheCourierAloneWhileDatagramsGetThrough) {
  const std::size_t before = client_.courier_packets + node_.courier_packets;
  tick_for(2s);
  expect_all_to_have_come();
  EXPECT_EQ(client_.courier_packets + node_.courier_packets, before);
}

TEST_F(TicksInTunnel, TheyGoOverTheStreamWhileDatagramsAreBlockedEitherWay) {
  for (const auto& [up, down] : {std::pair{true, true}, {true, false}, {false, true}}) {
    tick_for(200ms);
    client_.is_blocked = up;
    node_.is_blocked = down;
    tick_for(2s);
    expect_all_to_have_come();
    client_.is_blocked = node_.is_blocked = false;
    tick_for(5s);
    const std::size_t before = client_.courier_packets + node_.courier_packets;
    tick_for(1s);
    EXPECT_EQ(client_.courier_packets + node_.courier_packets, before);
  }
}

// The client comes back with another address, which its TCP connection does not outlive.
TEST_F(TicksInTunnel, AfterADeadSpotDatagramsAloneCarryThemAtOnce) {
  has_stream_ = false;
  for (const Duration length : {100ms, 400ms, 1500ms, 20'000ms}) {
    tick_for(200ms);
    client_.is_blocked = node_.is_blocked = true;
    tick_for(length);
    client_.is_blocked = node_.is_blocked = false;
    tick_for(250ms);
    expect_all_to_have_come();
  }
}

}  // namespace
}  // namespace tw::net
