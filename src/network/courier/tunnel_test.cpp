#include "courier/tunnel.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tw::net {
namespace {

using namespace std::chrono_literals;
using Side = trust::Session::Side;

/// Two ends, with a wire between them that takes 2.5 ms.
class TunnelEnds : public testing::Test {
 protected:
  struct OnWire {
    Duration due{};
    Route route = Route::datagram;
    Bytes bytes;
  };

  struct End {
    Tunnel tunnel;
    std::deque<OnWire> arriving;
    std::vector<std::pair<std::uint32_t, Duration>> got;
  };

  TunnelEnds() {
    for (End* end : {&client_, &node_}) end->tunnel.try_datagrams(1472, now_);
    run_for(200ms);
  }

  void run_for(Duration time) {
    for (const Duration until = now_ + time; now_ < until; now_ += 100us) {
      turn(client_, node_);
      turn(node_, client_);
    }
  }

  void turn(End& end, End& other) {
    const auto deliver = [&](CallHead head, ByteView body) {
      end.got.emplace_back(from_bytes<std::uint32_t>(body.first(4)), now_);
      if (answers_ && &end == &node_) end.tunnel.send(head, Bytes(120));
    };
    for (; !end.arriving.empty() && end.arriving.front().due <= now_; end.arriving.pop_front()) {
      OnWire& packet = end.arriving.front();
      if (packet.route == Route::stream) {
        end.tunnel.on_stream_packet(packet.bytes, now_, deliver);
      } else {
        end.tunnel.on_datagram(packet.bytes, now_, deliver);
      }
    }
    end.tunnel.expire(now_);
    for (Bytes packet; const std::optional<Route> route = end.tunnel.write(packet, now_); packet.clear()) {
      if (route == Route::stream ? has_stream_ : !std::bernoulli_distribution{loss_}(random_))
        other.arriving.push_back({now_ + delay_, *route, packet});
    }
  }

  Bytes datagram_with(std::uint32_t value) {
    client_.tunnel.send({1}, to_bytes(value));
    Bytes datagram;
    EXPECT_EQ(client_.tunnel.write(datagram, now_), Route::datagram);
    return datagram;
  }

  Tunnel::Arrival give_node(Bytes datagram) {
    return node_.tunnel.on_datagram(datagram, now_, [this](CallHead /*head*/, ByteView body) {
      node_.got.emplace_back(from_bytes<std::uint32_t>(body), now_);
    });
  }

  const TunnelOffer offer_{77, trust::PacketCipher::make_secret()};
  End client_{{offer_, Side::caller, 1000, 100'000}};
  End node_{{offer_, Side::node, 3000, 100'000}};
  Duration now_ = 1s;
  Duration delay_ = 2500us;
  double loss_ = 0;
  bool has_stream_ = true;
  bool answers_ = false;
  std::mt19937 random_{1};  // NOLINT(cert-msc*): the same losses each time.
};

TEST_F(TunnelEnds, ADatagramThatIsChangedAnywhereOrCutShortOrReplayedChangesNothing) {
  const Bytes genuine = datagram_with(5);
  const Duration due = node_.tunnel.courier().due();
  for (std::size_t place = 0; place < genuine.size(); ++place) {
    EXPECT_EQ(give_node(copy_of(ByteView{genuine}.first(place))), Tunnel::Arrival::refused);
    for (unsigned bit = 0; bit < 8; ++bit) {
      Bytes forged = genuine;
      forged[place] ^= 1U << bit;
      EXPECT_EQ(give_node(forged), Tunnel::Arrival::refused);
    }
  }
  EXPECT_EQ(node_.tunnel.courier().due(), due);
  EXPECT_EQ(give_node(genuine), Tunnel::Arrival::newest);
  EXPECT_EQ(give_node(genuine), Tunnel::Arrival::refused);
  EXPECT_THAT(node_.got, testing::ElementsAre(testing::Pair(5, now_)));
}

TEST_F(TunnelEnds, InATakeoverALossCostsNoTimeEvenIfTheTunnelWasInUse) {
  for (End* end : {&client_, &node_}) end->tunnel.send({1}, to_bytes(std::uint32_t{0}));
  run_for(100ms);
  client_.tunnel.double_next_datagrams();
  datagram_with(1);
  run_for(3ms);
  EXPECT_THAT(node_.got, testing::Contains(testing::Key(1)));
}

TEST_F(TunnelEnds, AnEndDoesNotTakeItsOwnDatagram) {
  node_.tunnel.send({1}, to_bytes(std::uint32_t{5}));
  Bytes own;
  for (int more = 0; more < 10; ++more) {
    own.clear();
    node_.tunnel.send({1}, to_bytes(std::uint32_t{5}));
    ASSERT_EQ(node_.tunnel.write(own, now_), Route::datagram);
  }
  EXPECT_EQ(give_node(own), Tunnel::Arrival::refused);
}

TEST_F(TunnelEnds, OnlyTheNewestDatagramSaysWhereTheClientIs) {
  const Bytes first = datagram_with(1);
  EXPECT_EQ(give_node(datagram_with(2)), Tunnel::Arrival::newest);
  EXPECT_EQ(give_node(first), Tunnel::Arrival::overtaken);
  EXPECT_EQ(node_.got.size(), 2U);
}

// The client comes back with another address, which its TCP connection does not outlive.
TEST_F(TunnelEnds, AfterAnyDeadSpotDatagramsAloneCarryAllThatWaited) {
  delay_ = 100us;
  answers_ = true;
  for (int spot = 0; spot < 300; ++spot) {
    client_ = {{offer_, Side::caller, 1000, 100'000}};
    node_ = {{offer_, Side::node, 3000, 100'000}};
    has_stream_ = true;
    for (End* end : {&client_, &node_}) end->tunnel.try_datagrams(1472, now_);
    std::uint32_t call = 1;
    std::uint32_t sent = 0;
    const Duration gap = 1ms * (5 + random_() % 100);
    const auto ping_for = [&](Duration time, bool has_news) {
      for (const Duration end = now_ + time; now_ < end; run_for(gap)) {
        if (loss_ > 0 && random_() % 8 == 0) ++call;
        client_.tunnel.send({call}, to_bytes(sent++));
        if (has_news) node_.tunnel.send({1}, Bytes(50 + random_() % 200));
      }
    };
    ping_for(500ms, true);
    has_stream_ = false;
    loss_ = 1;
    ping_for(400ms, true);
    ping_for(2s + 1ms * (random_() % 2000), false);
    loss_ = 0;
    ping_for(1s, false);
    run_for(100ms);
    ASSERT_EQ(node_.got.size(), sent) << "after dead spot " << spot;
    ASSERT_EQ(node_.tunnel.courier().held(), 0U) << "after dead spot " << spot;
  }
}

// The clock is simulated. Readings and commands each have about half of a brake's 40 ms.
TEST_F(TunnelEnds, AtOnePercentLossEveryReadingAndCommandComesInOrderAndInTime) {
  constexpr std::uint32_t ticks = 20'000;
  loss_ = 0.01;
  const Duration start = now_;
  for (std::uint32_t tick = 0; tick < ticks; ++tick) {
    client_.tunnel.send({1}, to_bytes(tick));
    run_for(6ms);
    node_.tunnel.send({2}, to_bytes(tick));
    run_for(4ms);
  }
  run_for(1s);
  for (const auto& [end, first_sent] : {std::pair{&node_, start}, std::pair{&client_, start + 6ms}}) {
    ASSERT_EQ(end->got.size(), ticks);
    std::vector<Duration> delays;
    for (std::uint32_t tick = 0; tick < ticks; ++tick) {
      ASSERT_EQ(end->got[tick].first, tick);
      delays.push_back(end->got[tick].second - (first_sent + tick * 10ms));
    }
    std::ranges::sort(delays);
    EXPECT_LE(delays[ticks * 999 / 1000], 11ms) << delays[ticks * 999 / 1000] / 1us;
    EXPECT_LE(delays.back(), 20ms) << delays.back() / 1us;
  }
}

}  // namespace
}  // namespace tw::net
