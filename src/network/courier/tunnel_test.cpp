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
      if (watches_beat_ && &end == &node_) end.tunnel.note_beat(now_);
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
      ++packets_;
      if (is_lost_ && is_lost_(end)) continue;
      if (route == Route::stream ? has_stream_ : !std::bernoulli_distribution{loss_}(random_))
        other.arriving.push_back({now_ + delay_, *route, packet});
    }
  }

  /// A reading and, after `phase`, a command that has `time_left`.
  void tick(std::uint32_t number, Duration phase, Duration time_left) {
    client_.tunnel.send({1}, to_bytes(number),
                        client_.tunnel.courier().arrival_allowing(wait_of_relaxed_ack, now_));
    run_for(phase);
    node_.tunnel.send({2}, to_bytes(number), now_ + time_left);
    run_for(10ms - phase);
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
  std::function<bool(const End& sender)> is_lost_;
  bool watches_beat_ = false;
  bool answers_ = false;
  std::size_t packets_ = 0;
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
  tick(0, 6ms, 25ms);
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

TEST_F(TunnelEnds, FramesWithTimeToSpareTakeOneDatagramEachWayAndAllComeInTime) {
  constexpr std::uint32_t ticks = 5000;
  loss_ = 0.02;
  for (const Duration phase : {1ms, 2ms, 3ms, 6ms, 8ms}) {
    const Duration start = now_;
    packets_ = 0;
    // One command in fifty leaves so late that there is no time to ask.
    for (std::uint32_t number = 0; number < ticks; ++number)
      tick(number, phase, number % 50 == 49 ? 7ms : 25ms);
    run_for(100ms);
    EXPECT_LT(packets_, ticks * 23 / 10) << phase / 1ms;
    ASSERT_EQ(node_.got.size(), ticks);
    ASSERT_EQ(client_.got.size(), ticks);
    for (std::uint32_t tick = 0; tick < ticks; ++tick) {
      const Duration sent = start + tick * 10ms;
      ASSERT_THAT(node_.got[tick], testing::Pair(tick, testing::Le(sent + 25ms)));
      ASSERT_THAT(client_.got[tick],
                  testing::Pair(tick, testing::Le(sent + phase + (tick % 50 == 49 ? 7ms : 25ms))));
    }
    node_.got.clear();
    client_.got.clear();
  }
}

TEST_F(TunnelEnds, AReadingThatMissesItsBeatIsAskedForAndSoHasAThirdTryInTime) {
  constexpr std::uint32_t ticks = 10'000;
  loss_ = 0.04;
  watches_beat_ = true;
  const Duration start = now_;
  for (std::uint32_t number = 0; number < ticks; ++number) tick(number, 6ms, 25ms);
  run_for(100ms);
  ASSERT_EQ(node_.got.size(), ticks);
  const auto is_late = [&](const auto& got) { return got.second > start + got.first * 10ms + 15ms; };
  EXPECT_LE(std::ranges::count_if(node_.got, is_late), 5);
  EXPECT_LT(packets_, ticks * 26 / 10);
}

/// The parameter is the milliseconds from a reading to its command.
class TunnelPhases : public TunnelEnds, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Each, TunnelPhases, testing::Values(1, 6));

TEST_P(TunnelPhases, TheFirstLossOnAPathThatHasStoodByIsRepairedAsSoonAsAnyOther) {
  watches_beat_ = true;
  run_for(1min);
  for (std::uint32_t number = 0; number < 20; ++number) tick(number, GetParam() * 1ms, 25ms);
  const Duration sent = now_;
  is_lost_ = [&](const End& sender) { return &sender == &client_ && (now_ == sent || now_ == sent + 10ms); };
  for (std::uint32_t number = 20; number < 25; ++number) tick(number, GetParam() * 1ms, 25ms);
  EXPECT_THAT(node_.got.at(20), testing::Pair(20, testing::Le(sent + 15ms)));
}

TEST_F(TunnelEnds, AReadingComesInTimeThoughItAndTheNextAndTheQuestionAreLost) {
  watches_beat_ = true;
  for (std::uint32_t number = 0; number < 20; ++number) tick(number, 1ms, 25ms);
  const Duration sent = now_;
  int questions = 0;
  is_lost_ = [&](const End& sender) {
    return &sender == &client_ ? now_ == sent || now_ == sent + 10ms : now_ > sent + 5ms && ++questions == 1;
  };
  for (std::uint32_t number = 20; number < 25; ++number) tick(number, 1ms, 25ms);
  EXPECT_THAT(node_.got.at(20), testing::Pair(20, testing::Le(sent + 15ms)));
}

TEST_P(TunnelPhases, AReadingThatCameLateDoesNotPutOffTheQuestionForTheNext) {
  watches_beat_ = true;
  for (std::uint32_t number = 0; number < 20; ++number) tick(number, GetParam() * 1ms, 25ms);
  const Duration sent = now_;
  is_lost_ = [&](const End& sender) {
    return &sender == &client_ && (now_ - sent) % 10ms == 0ms && now_ <= sent + 20ms;
  };
  for (std::uint32_t number = 20; number < 25; ++number) tick(number, GetParam() * 1ms, 25ms);
  EXPECT_THAT(node_.got.at(21), testing::Pair(21, testing::Le(sent + 25ms)));
}

TEST_F(TunnelEnds, ALostCommandThatNoOtherFollowsComesWithTimeToSpareForAStall) {
  for (const auto& [time_left, spare] : {std::pair{30ms, 15ms}, std::pair{14ms, 5ms}}) {
    for (std::uint32_t number = 0; number < 20; ++number) tick(number, 0ms, 25ms);
    const Duration sent = now_;
    is_lost_ = [this, sent](const End& sender) { return &sender == &node_ && now_ == sent; };
    tick(20, 0ms, time_left);
    client_.tunnel.send({1}, to_bytes(std::uint32_t{21}), now_ + 25ms);
    run_for(30ms);
    EXPECT_THAT(client_.got.back(), testing::Pair(20, testing::Le(sent + time_left - spare)));
  }
}

TEST_F(TunnelEnds, CommandsThatLeaveLateDoNotUseUpTheCopiesOfOneThatIsLost) {
  for (std::uint32_t number = 0; number < 45; ++number) tick(number, 0ms, 7ms);
  const Duration sent = now_;
  int tries = 0;
  is_lost_ = [&](const End& sender) { return &sender == &node_ && ++tries <= 3; };
  tick(45, 0ms, 14ms);
  run_for(50ms);
  EXPECT_THAT(client_.got.back(), testing::Pair(45, testing::Le(sent + 14ms)));
}

TEST_F(TunnelEnds, TheRepairOfALaterCommandDoesNotCostAnEarlierOneItsLastChance) {
  loss_ = 0.2;
  for (std::uint32_t number = 0; number < 20; ++number) tick(number, 2500us, 25ms);
  loss_ = 0;
  for (std::uint32_t number = 20; number < 200; ++number) tick(number, 2500us, 25ms);
  const Duration sent = now_ + 2500us;
  is_lost_ = [&](const End& sender) { return &sender == &node_ && (now_ - sent) % 10ms == 0ms; };
  for (std::uint32_t number = 200; number < 205; ++number) tick(number, 2500us, 25ms);
  EXPECT_THAT(client_.got.at(200), testing::Pair(200, testing::Le(sent + 22ms)));
}

TEST_F(TunnelEnds, LargeAndFrequentReadingsNeedNoAcknowledgementsOfTheirOwn) {
  constexpr std::uint32_t readings = 30'000;
  constexpr Duration period = 3300us;
  loss_ = 0.01;
  packets_ = 0;
  const Duration start = now_;
  for (std::uint32_t number = 0; number < readings; ++number) {
    Bytes reading = to_bytes(number);
    reading.resize(number % 4 == 0 ? 2200 : 150, 0);
    client_.tunnel.send({1}, reading, client_.tunnel.courier().arrival_allowing(wait_of_relaxed_ack, now_));
    if (number % 3 == 0) node_.tunnel.send({2}, to_bytes(number), now_ + 25ms);
    run_for(period);
  }
  run_for(100ms);
  ASSERT_EQ(node_.got.size(), readings);
  const auto is_late = [&](const auto& got) { return got.second > start + got.first * period + 15ms; };
  EXPECT_LE(std::ranges::count_if(node_.got, is_late), 3);
  EXPECT_LT(packets_, readings * 18 / 10);  // They and the commands fill 1.6.
}

TEST_F(TunnelEnds, CommandsThatAllLeaveLateAddLittleMoreThanADatagramEach) {
  constexpr std::uint32_t ticks = 1000;
  loss_ = 0.01;
  for (const Duration time_left : {4ms, 7ms, 10ms, 13ms, 16ms}) {
    for (const Duration phase : {2ms, 5ms, 8ms}) {
      packets_ = 0;
      for (std::uint32_t number = 0; number < ticks; ++number) tick(number, phase, time_left);
      EXPECT_LT(packets_, ticks * 35 / 10) << time_left / 1ms << ' ' << phase / 1ms;
    }
  }
}

}  // namespace
}  // namespace tw::net
