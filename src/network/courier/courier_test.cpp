#include "courier/courier.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

/// The same in both directions.
struct Path {
  Duration delay = 1ms;
  double loss = 0;
  double duplication = 0;
  double reordering = 0;
  Duration per_byte{};                                          // A bottleneck...
  Duration longest_queue = 10s;                                 // ...which drops what would wait longer.
  std::array<std::size_t, 2> largest_datagram{65'535, 65'535};  // From each end.
  std::array<bool, 2> cut{};                                    // Nothing gets through from that end.
};

/// Two couriers on simulated time. A frame names its flow and its place in it, and is checked on arrival.
class Pair {
 public:
  struct End {
    Courier courier{16 * mebibyte, 2 * mebibyte};
    std::map<Flow, std::vector<Duration>> sent_at;
    std::map<Flow, std::vector<Duration>> lags;  // Of the frames that it sent.
    std::size_t undelivered = 0;
    std::size_t packets = 0;
    std::size_t dropped = 0;
    Duration free_at{};
  };

  explicit Pair(const Path& first_path, std::size_t limit = 1456, std::uint32_t seed = 1)
      : path(first_path), random(seed) {
    for (End& end : ends) end.courier.set_datagram_limit(limit, now_);
  }

  void send(int from, Flow flow, std::size_t size) {
    std::vector<Duration>& sent = ends[from].sent_at[flow];
    const Label label{flow, sent.size(), size};
    ends[from].courier.send(flow, to_bytes(label), std::make_shared<const Bytes>(body_of(label)));
    sent.push_back(now_);
    ++ends[from].undelivered;
  }

  void run_for(Duration span) {
    const Duration until = now_ + span;
    while (true) {
      for (const int side : {0, 1}) pump(side);
      const Duration next = std::min({ends[0].courier.due(), ends[1].courier.due(),
                                      travelling_.empty() ? forever : travelling_.begin()->first});
      ASSERT_GE(next, now_);
      now_ = std::min(next, until);
      if (next > until) return;
      while (!travelling_.empty() && travelling_.begin()->first <= now_)
        arrive(travelling_.extract(travelling_.begin()).mapped());
    }
  }

  /// A frame each tick from the first end, as a shard sends them.
  void tick(int ticks, Flow flow, std::size_t size) {
    for (int i = 0; i < ticks; ++i) {
      send(0, flow, size);
      run_for(10ms);
    }
  }

  [[nodiscard]] bool is_settled() const {
    return std::ranges::all_of(ends,
                               [](const End& end) { return end.undelivered + end.courier.held() == 0; });
  }
  [[nodiscard]] Duration worst_lag(Flow flow, std::size_t skipped) {
    return std::ranges::max(std::span{ends[0].lags[flow]}.subspan(skipped));
  }

  Path path;
  std::mt19937 random;
  std::size_t reply_bytes = 0;  // If set, the second end replies to each frame at once.
  std::array<End, 2> ends;

 private:
  struct Label {
    Flow flow = 0;
    std::uint64_t place = 0;
    std::uint64_t size = 0;
  };
  struct Packet {
    int from = 0;
    Route route = Route::datagram;
    Bytes bytes;
  };

  static Bytes body_of(const Label& label) {
    Bytes body(label.size);
    for (std::size_t i = 0; i < body.size(); ++i)
      body[i] = static_cast<std::uint8_t>(label.place + i + i / 251);
    return body;
  }

  bool chance(double share) { return std::bernoulli_distribution{share}(random); }

  void pump(int side) {
    End& end = ends[side];
    end.courier.expire(now_);
    Bytes bytes;
    while (const std::optional<Route> route = end.courier.write(bytes, now_)) {
      ++end.packets;
      launch({side, *route, std::exchange(bytes, {})});
    }
  }

  void launch(const Packet& packet) {
    End& end = ends[packet.from];
    if (path.cut[packet.from]) return;
    if (packet.route == Route::stream) {
      travelling_.emplace(now_ + path.delay, packet);
      return;
    }
    if (packet.bytes.size() > path.largest_datagram[packet.from] || chance(path.loss) ||
        end.free_at > now_ + path.longest_queue) {
      ++end.dropped;
      return;
    }
    end.free_at = std::max(end.free_at, now_) + path.per_byte * static_cast<int>(packet.bytes.size());
    const Duration due = end.free_at + path.delay;
    if (chance(path.duplication)) travelling_.emplace(due + 1us * (random() % 20'000), packet);
    travelling_.emplace(due + 1us * (chance(path.reordering) ? random() % 20'000 : 0), packet);
  }

  void arrive(const Packet& packet) {
    End& sender = ends[packet.from];
    ends[1 - packet.from].courier.receive(packet.bytes, packet.route, now_, [&](ByteView frame) {
      Label label;
      decode(frame, label);
      std::vector<Duration>& lags = sender.lags[label.flow];
      ASSERT_EQ(label.place, lags.size());
      ASSERT_TRUE(std::ranges::equal(frame, body_of(label)));
      lags.push_back(now_ - sender.sent_at[label.flow].at(label.place));
      --sender.undelivered;
      if (packet.from == 0 && reply_bytes > 0) send(1, label.flow, reply_bytes);
    });
  }

  Duration now_{};
  std::multimap<Duration, Packet> travelling_;
};

TEST(Courier, DeliversEachFrameOnceAndInItsFlowsOrderOnAnyPath) {
  for (std::uint32_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Pair pair{{}, std::array<std::size_t, 3>{1200, 1456, 65'471}[seed % 3], seed};
    std::mt19937& random = pair.random;
    const auto share = [&] { return std::array{0.0, 0.01, 0.1, 0.5}[random() % 4]; };
    for (int spell = 0; spell < 6; ++spell) {
      const auto largest = [&] { return std::array{0U, 1300U, 65'535U, 65'535U, 65'535U}[random() % 5]; };
      pair.path = {.delay = 1us * (1U << random() % 16),
                   .loss = share(),
                   .duplication = share(),
                   .reordering = share(),
                   .largest_datagram{largest(), largest()}};
      for (int frame = 0; frame < 30; ++frame) {
        pair.send(static_cast<int>(random() % 2), random() % (seed % 2 == 0 ? 3 : 100),
                  random() % (1U << random() % 18));
        pair.run_for(1us * (random() % (1U << random() % 17)));
      }
    }
    pair.run_for(60s);
    ASSERT_TRUE(pair.is_settled());
  }
}

TEST(Courier, ALossCostsAFewRoundTrips) {
  for (const std::size_t size : {100, 30'000}) {
    Pair pair{{.loss = 0.01}};
    pair.tick(2000, 0, size);
    EXPECT_GT(pair.ends[0].dropped, 10);
    EXPECT_LE(pair.worst_lag(0, 500), 9ms);
  }
}

TEST(Courier, UnderLossAReplyIsNotAcknowledgedByItselfAndYetIsSoonRepaired) {
  constexpr std::size_t ticks = 20'000;
  Pair pair{{.loss = 0.01}};
  pair.reply_bytes = 20;
  pair.tick(ticks, 0, 100);
  EXPECT_GT(pair.ends[1].dropped, 100);
  EXPECT_LT(pair.ends[0].packets + pair.ends[1].packets, ticks * 22 / 10);
  for (Pair::End& end : pair.ends) {
    std::vector<Duration>& lags = end.lags[0];
    std::ranges::sort(lags);
    EXPECT_LE(lags[ticks * 999 / 1000], 5ms);
  }
}

TEST(Courier, TheFirstLossOnASparseLinkIsSoonRepaired) {
  for (const int loser : {0, 1}) {
    Pair pair{{}};
    pair.reply_bytes = 20;
    for (int frame = 0; frame < 20; ++frame) {
      pair.send(0, 0, 100);
      if (frame == 10) pair.path.largest_datagram.at(loser) = 0;
      pair.run_for(1500us);
      pair.path = {};
      pair.run_for(100ms);
    }
    EXPECT_EQ(pair.ends[loser].dropped, 1);
    EXPECT_LE(std::ranges::max(pair.ends[loser].lags[0]), 6ms);
  }
}

TEST(Courier, ScatteredLossIsNotTakenForCongestion) {
  Pair pair{{.loss = 0.05}};
  pair.tick(300, 0, 200'000);
  EXPECT_LE(pair.worst_lag(0, 10), 20ms);
}

TEST(Courier, InCalmFlowsSharePacketsAndAcknowledgementsRideOnThem) {
  Pair pair{{}};
  pair.run_for(1s);
  // Tick 0 ends a silence, so it is acknowledged at once.
  for (int tick = 0; tick <= 100; ++tick) {
    if (tick == 1) pair.ends[0].packets = pair.ends[1].packets = 0;
    for (const int side : {0, 1}) {
      for (Flow flow = 0; flow < 5; ++flow) pair.send(side, flow, 100);
      pair.run_for(5ms);
    }
  }
  EXPECT_EQ(pair.ends[0].packets, 100);
  EXPECT_EQ(pair.ends[1].packets, 100);
  pair.tick(120, 0, 100);
  EXPECT_LE(pair.ends[1].packets, 100 + 21) << "with nothing to ride on, one in six packets is answered";
  pair.run_for(1s);
  EXPECT_EQ(std::min(pair.ends[0].courier.due(), pair.ends[1].courier.due()), forever);
}

TEST(Courier, LiveFramesPassABacklogOnAGigabitPath) {
  Pair pair{{.per_byte = 8ns}};
  pair.run_for(1s);
  for (int i = 0; i < 40; ++i) pair.send(0, 1, mebibyte);
  pair.tick(30, 0, 5000);
  EXPECT_GT(pair.ends[0].lags[1].size(), 30) << "the backlog has most of the path";
  EXPECT_LT(pair.ends[0].lags[1].size(), 40);
  EXPECT_LE(pair.worst_lag(0, 0), 7ms);
}

TEST(Courier, ALiveLaneIsNotHeldWhenThePathSlowsDownOrJitters) {
  for (const bool jitters : {false, true}) {
    Pair pair{{.delay = 100us}};
    pair.tick(100, 0, 30'000);
    // Its rate rises too, as in a surge.
    for (int tick = 0; tick < 300; ++tick) {
      pair.path.delay = jitters && tick % 4 == 0 ? 100us : 10ms;
      pair.tick(1, 0, 300'000);
    }
    EXPECT_LE(pair.worst_lag(0, 0), 20ms) << jitters;
  }
}

TEST(Courier, ALiveLaneWorksOffTheBacklogOfAStallOnASlowPath) {
  Pair pair{{.delay = 100us}};
  pair.tick(100, 0, 200'000);
  pair.path = {.delay = 10ms, .cut = {true, true}};
  pair.tick(15, 0, 200'000);
  pair.path.cut = {};
  pair.tick(200, 0, 200'000);
  EXPECT_LE(pair.worst_lag(0, 200), 11ms);
}

TEST(Courier, ACatchUpThatIsFedAsItArrivesStaysOutOfTheWayOfLiveFrames) {
  Pair pair{{.per_byte = 20ns}};
  pair.tick(100, 1, 20'000);
  for (int tick = 0; tick < 300; ++tick) {
    while (pair.ends[0].undelivered < 40) pair.send(0, 1, 50'000);
    pair.tick(1, 0, 100);
  }
  EXPECT_LE(pair.worst_lag(0, 30), 8ms);
}

TEST(Courier, ABacklogIsNotStarved) {
  Pair pair{{.per_byte = 80ns}};
  pair.run_for(1s);
  pair.send(0, 1, mebibyte / 4 + mebibyte);
  pair.tick(200, 0, 110'000);
  EXPECT_EQ(pair.ends[0].lags[1].size(), 1);
}

TEST(Courier, BacksOffOnAPathThatOverflows) {
  Pair pair{{.per_byte = 80ns, .longest_queue = 5ms}};
  pair.run_for(1s);
  for (int i = 0; i < 20; ++i) pair.send(0, 0, mebibyte);
  pair.run_for(2200ms);
  EXPECT_TRUE(pair.is_settled()) << "the path alone takes 1.7 s";
  EXPECT_LT(pair.ends[0].dropped, pair.ends[0].packets / 8);
}

TEST(Courier, TurnsToTheStreamWhileDatagramsFailEitherWay) {
  for (const int blocked : {0, 1}) {
    Pair pair{{}};
    const RouteFinder& route = pair.ends[0].courier.route();
    pair.tick(10, 0, 100);
    EXPECT_EQ(route.route(), Route::datagram);
    pair.path.largest_datagram.at(blocked) = 0;
    pair.tick(500, 0, 100);
    EXPECT_EQ(route.route(), Route::stream);
    EXPECT_TRUE(route.is_obstructed());
    EXPECT_EQ(pair.worst_lag(0, 100), 1ms);
    pair.path = {};
    pair.tick(100, 0, 100);
    EXPECT_EQ(route.packet_bytes(), 1456);
  }
}

TEST(Courier, ACutInOneDirectionIsNotBlamedOnDatagrams) {
  for (const int cut : {0, 1}) {
    Pair pair{{}};
    pair.tick(10, 0, 100);
    pair.path.cut.at(cut) = true;
    for (int tick = 0; tick < 1000; ++tick) {
      pair.send(1, 0, 100);
      pair.tick(1, 0, 100);
    }
    for (const Pair::End& end : pair.ends) EXPECT_FALSE(end.courier.route().is_obstructed());
  }
}

TEST(Courier, ShrinksItsDatagramsWhenLargeOnesVanish) {
  Pair pair{{}};
  pair.tick(10, 0, 5000);
  pair.path.largest_datagram = {1300, 1300};
  pair.tick(200, 0, 5000);
  EXPECT_EQ(pair.ends[0].courier.route().packet_bytes(), small_packet_bytes);
  EXPECT_EQ(pair.worst_lag(0, 100), 1ms);
}

TEST(Arrivals, ANumberIsFreshOnlyOnceHoweverLongAgoItCame) {
  Arrivals arrivals;
  for (PacketNumber number = 0; number < 2000; number += 2) arrivals.add({.number = number}, {}, {});
  for (PacketNumber number = 0; number < 2000; number += 2) EXPECT_FALSE(arrivals.is_fresh(number));
  EXPECT_TRUE(arrivals.is_fresh(1901));
  EXPECT_TRUE(arrivals.is_fresh(2000));
}

}  // namespace
}  // namespace tw::net
