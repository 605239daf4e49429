#include "courier/line.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// Two ends that each take a turn every millisecond, and a radio between them. Time is simulated.
class LineEnds : public testing::Test {
 protected:
  static constexpr std::size_t largest_frame = 300'000;

  /// What starts each frame. The rest is filled with its number's last byte.
  struct Label {
    std::uint32_t number = 0;
    std::uint32_t size = 0;
    Duration arrive_by{};
  };

  struct End {
    Line line;
    std::multimap<Duration, Bytes> arriving;
    Duration last_arrival{};
    bool is_paused = false;
    int to_lose = 0;
    std::uint32_t sent = 0;
    std::uint32_t got = 0;
    std::uint32_t late = 0;
    std::size_t packets = 0;
    std::size_t bytes = 0;
  };

  struct Radio {
    Duration delay = 2ms;
    Duration jitter = 1ms;
    double loss = 0;
    double doubling = 0;
    bool reorders = false;
    std::size_t largest = max_tick_bytes;
  };

  Duration up_to(Duration most) { return Duration{random_() % (most.count() + 1)}; }
  bool happens(double chance) { return chance > 0 && std::bernoulli_distribution{chance}(random_); }

  static Bytes next_frame(End& end, std::size_t size, Duration arrive_by = forever) {
    Bytes frame = to_bytes(Label{end.sent, static_cast<std::uint32_t>(size), arrive_by});
    frame.resize(size, static_cast<std::uint8_t>(end.sent++));
    return frame;
  }

  static void send(End& end, std::size_t size, Duration arrive_by) {
    end.line.send(next_frame(end, size, arrive_by), arrive_by);
  }

  void take(End& end, ByteView frame) const {
    const std::size_t size = frame.size();
    Label label;
    decode(frame, label);
    ASSERT_EQ(label.number, end.got++);
    ASSERT_EQ(label.size, size);
    ASSERT_EQ(std::ranges::count(frame, static_cast<std::uint8_t>(label.number)), frame.size());
    if (now_ > label.arrive_by) ++end.late;
  }

  void turn(End& end, End& other) {
    if (end.is_paused) return;
    for (auto next = end.arriving.begin(); next != end.arriving.end() && next->first <= now_;
         next = end.arriving.erase(next))
      end.line.receive(next->second, now_, [&](ByteView frame) { take(end, frame); });
    for (Bytes tick; end.line.write(tick, now_); tick.clear()) {
      ASSERT_LE(tick.size(), max_tick_bytes);
      ++end.packets;
      end.bytes += tick.size();
      if (end.to_lose > 0 ? end.to_lose-- > 0 : happens(radio_.loss)) continue;
      if (tick.size() > radio_.largest) continue;
      do {
        const Duration at = now_ + radio_.delay + up_to(radio_.jitter);
        other.last_arrival = radio_.reorders ? at : std::max(at, other.last_arrival);
        other.arriving.emplace(other.last_arrival, tick);
      } while (happens(radio_.doubling));
    }
    ASSERT_GT(end.line.due(), now_);
  }

  void run_for(Duration time) {
    for (const Duration until = now_ + time; now_ < until; now_ += 500us) {
      turn(vehicle_, node_);
      now_ += 500us;
      turn(node_, vehicle_);
    }
  }

  static void lose_next(End& sender, int packets) { sender.to_lose = packets; }

  /// The field port's traffic. A command leaves from `earliest` to `latest` after its tag, and is due in 40
  /// ms. Returns the packets for each tick, both ways together.
  double drive(int ticks, Duration earliest = 6ms, Duration latest = 21ms, int surge = 1) {
    const std::size_t before = vehicle_.packets + node_.packets;
    const Duration start = now_;
    Duration tag = start;
    Duration reading_at = start;
    Duration command_at = start + latest;
    for (int readings = 0; now_ < start + ticks * 10ms; run_for(1ms)) {
      for (; reading_at <= now_; reading_at = start + ++readings * 10'000us / surge + up_to(1ms)) {
        const std::size_t scan = readings % 4 != 1 ? 0 : surge > 1 ? 2070 : 530;
        send(vehicle_, 70 + (readings % 2 == 0 ? 110 : 0) + scan, now_ + 20ms);
      }
      for (; command_at <= now_; command_at = tag + earliest + up_to(latest - earliest)) {
        node_.line.set_receipt(node_.got, now_ + 50ms);
        send(node_, 44, tag + 40ms);
        // Each guard has its own phase.
        tag += happens(0.01) ? 11ms : 10ms;
      }
    }
    return static_cast<double>(vehicle_.packets + node_.packets - before) / ticks;
  }

  void expect_all_delivered_and_silence() {
    EXPECT_EQ(node_.got, vehicle_.sent);
    EXPECT_EQ(vehicle_.got, node_.sent);
    for (const End* end : {&vehicle_, &node_}) {
      EXPECT_EQ(end->line.held(), 0U);
      EXPECT_EQ(end->line.unread(), 0U);
      EXPECT_EQ(end->line.due(), forever);
    }
  }

  End vehicle_{{trust::Session::Side::caller, largest_frame}};
  End node_{{trust::Session::Side::node, largest_frame}};
  Radio radio_;
  Duration now_ = 1s;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): the same losses each time.
};

TEST_F(LineEnds, InCalmATickIsOnePacketEachWayAndThenItFallsSilent) {
  EXPECT_LE(drive(2000, 6ms, 11ms), 2.0);
  run_for(200ms);
  expect_all_delivered_and_silence();
}

TEST_F(LineEnds, OnTheFieldsRadioAlmostNothingIsLate) {
  radio_.loss = 0.01;
  EXPECT_LE(drive(100'000), 2.1);
  EXPECT_LE(node_.late, 1U);
  EXPECT_LE(vehicle_.late, 1U);
}

TEST_F(LineEnds, LargeScansAreRepairedInTime) {
  radio_.loss = 0.01;
  EXPECT_LE(drive(20'000, 6ms, 21ms, 3), 5.0);
  EXPECT_EQ(node_.late, 0U);
}

TEST_F(LineEnds, TroubleMakesATickNoDearerThanItsAllowance) {
  for (const Radio radio : {Radio{.loss = 0.3}, Radio{.delay = 53ms}, Radio{.jitter = 30ms, .loss = 0.01},
                            Radio{.jitter = 8ms, .reorders = true}, Radio{.doubling = 0.5}}) {
    radio_ = radio;
    for (const Duration leaves : {6ms, 30ms, 80ms})
      EXPECT_LE(drive(3000, leaves, leaves + 4ms), 2.31) << radio.delay << radio.jitter << leaves;
  }
}

TEST_F(LineEnds, AReadingThatIsLostTwiceIsStillInTime) {
  for (int trial = 0; trial < 50; ++trial) {
    drive(100, 6ms, 11ms);
    lose_next(vehicle_, 2);
  }
  EXPECT_EQ(node_.late, 0U);
}

TEST_F(LineEnds, AReadingIsInTimeThoughItAndTheNextAndTheQuestionAreLost) {
  for (int trial = 0; trial < 20; ++trial) {
    for (int tick = 0; tick < 200; ++tick) {
      if (tick == 100) lose_next(vehicle_, 2);
      send(vehicle_, 100, now_ + 16ms);
      run_for(1ms);
      send(node_, 44, forever);
      run_for(1ms);
      if (tick == 100) lose_next(node_, 1);
      run_for(8ms);
    }
  }
  EXPECT_EQ(node_.late, 0U);
}

TEST_F(LineEnds, AtFourPercentLossFewReadingsAreLate) {
  radio_.loss = 0.04;
  EXPECT_LE(drive(10'000), 2.2);
  EXPECT_LE(node_.late, 5U);
}

TEST_F(LineEnds, CommandsThatLeaveLateDoNotUseUpTheRepairOfOneThatIsLost) {
  drive(500, 31ms, 33ms);
  run_for(20ms);
  vehicle_.late = 0;
  lose_next(node_, 2);
  send(node_, 44, now_ + 20ms);
  run_for(8ms);
  send(vehicle_, 100, forever);
  run_for(100ms);
  EXPECT_EQ(vehicle_.late, 0U);
  expect_all_delivered_and_silence();
}

TEST_F(LineEnds, TheNodeAsksForAReadingThatIsOverdue) {
  for (int tick = 0; tick < 20; ++tick) {
    send(vehicle_, 100, forever);
    run_for(30ms);
  }
  lose_next(vehicle_, 1);
  send(vehicle_, 100, now_ + 16ms);
  run_for(100ms);
  expect_all_delivered_and_silence();
  EXPECT_EQ(node_.late, 0U);
}

TEST_F(LineEnds, ACommandWithLittleTimeLeftBearsTwoLossesAndALateOneIsSentOnce) {
  drive(100);
  run_for(200ms);
  lose_next(node_, 2);
  send(node_, 44, now_ + 10ms);
  run_for(200ms);
  EXPECT_EQ(vehicle_.late, 0U);

  const std::size_t before = node_.packets;
  send(node_, 44, now_);
  run_for(200ms);
  EXPECT_EQ(node_.packets - before, 1U);
  expect_all_delivered_and_silence();
}

TEST_F(LineEnds, AHurriedFrameIsRepairedInARoundTripAndInATakeoverAtNoCost) {
  drive(100);
  run_for(200ms);
  lose_next(vehicle_, 2);
  send(vehicle_, 100, as_soon_as_may_be);
  run_for(16ms);
  EXPECT_EQ(node_.got, vehicle_.sent);

  run_for(200ms);
  lose_next(vehicle_, 1);
  vehicle_.line.double_next_ticks();
  send(vehicle_, 100, as_soon_as_may_be);
  run_for(4ms);
  EXPECT_EQ(node_.got, vehicle_.sent);
}

TEST_F(LineEnds, AReceiptWaitsForATickThatGoesAnywayButOnlyUntilItsTime) {
  node_.line.set_receipt(5, now_ + 50ms);
  run_for(20ms);
  node_.line.set_receipt(7, now_ + 50ms);
  run_for(29ms);
  EXPECT_EQ(node_.packets, 0U);
  run_for(6ms);
  EXPECT_EQ(vehicle_.line.receipt(), 7U);

  node_.line.set_receipt(9, forever);
  send(node_, 44, forever);
  run_for(5ms);
  EXPECT_EQ(vehicle_.line.receipt(), 9U);
  EXPECT_EQ(node_.packets, 2U);
}

TEST_F(LineEnds, AFrameWaitsForTheNextTickOnlyWhileTheLineIsTicking) {
  const auto answer_ping = [this] { node_.line.send_with_tick(next_frame(node_, 100)); };
  answer_ping();
  run_for(1ms);
  EXPECT_EQ(node_.packets, 1U);

  answer_ping();
  run_for(9ms);
  send(node_, 44, forever);
  run_for(5ms);
  EXPECT_EQ(node_.packets, 2U);
  EXPECT_EQ(vehicle_.got, 3U);

  answer_ping();
  run_for(20ms);
  EXPECT_EQ(node_.packets, 3U);
  EXPECT_EQ(vehicle_.got, 4U);
}

TEST_F(LineEnds, InADeadSpotItProbesSeldomAndAfterwardsCatchesUpAtOnce) {
  drive(100);
  radio_.loss = 1;
  const Duration cut_at = now_;
  drive(10);
  EXPECT_LE(vehicle_.line.unanswered_since(), cut_at + 5ms);
  const std::size_t before = vehicle_.packets;
  run_for(10s);
  EXPECT_LE(vehicle_.packets - before, 55U);
  radio_.loss = 0;
  run_for(220ms);
  EXPECT_EQ(node_.got, vehicle_.sent);
  EXPECT_EQ(vehicle_.got, node_.sent);
}

TEST_F(LineEnds, ItCountsAsUnansweredWhileOnlyLaterBytesGetThrough) {
  radio_.largest = 1000;
  const Duration sent_at = now_;
  send(vehicle_, 1050, forever);
  run_for(1ms);
  for (int tick = 0; tick < 30; ++tick) {
    send(vehicle_, 100, forever);
    run_for(10ms);
  }
  EXPECT_GT(node_.line.unread(), 2000U);
  EXPECT_EQ(vehicle_.line.unanswered_since(), sent_at);
}

TEST_F(LineEnds, AnEndThatClaimsWhatWasNeverSentOrSendsTooMuchBreaksTheProtocol) {
  const auto give = [this](const TickHead& head, Range piece = {}, const Bytes& bytes = {}) {
    Bytes tick;
    pack(tick, head);
    if (!bytes.empty()) pack_piece_head(tick, piece);
    append(tick, bytes);
    Line{trust::Session::Side::node, 100}.receive(tick, now_, [](ByteView) { ADD_FAILURE(); });
  };
  give({.stamp = 1s});
  EXPECT_THROW(give({.stamp = 1s, .heard = 1s}), DecodeError);
  EXPECT_THROW(give({.stamp = 1s, .received = 1}), DecodeError);
  EXPECT_THROW(give({.stamp = 1s, .early = {{5, 6}}}), DecodeError);
  EXPECT_THROW(give({.stamp = 1s}, {0, 4}, to_bytes(std::uint32_t{101})), DecodeError);
  EXPECT_THROW(give({.stamp = 1s}, {2 * lane_span, 2 * lane_span + 1}, Bytes(1)), DecodeError);
  EXPECT_THROW(give({.stamp = 1s}, {0, 9}, Bytes(8)), DecodeError);
}

TEST_F(LineEnds, AfterPartOfAPieceIsAcknowledgedOnlyTheRestIsRepeated) {
  lose_next(node_, 1);
  send(node_, 100, forever);
  run_for(1ms);
  Bytes tick;
  pack(tick, TickHead{.stamp = now_, .received = 60});
  node_.line.receive(tick, now_, [](ByteView) {});
  tick.clear();
  ASSERT_TRUE(node_.line.write(tick, now_ + 1s));
  ByteView rest = tick;
  unpack_tick_head(rest);
  EXPECT_EQ(unpack_piece(rest).offset, 60U);
}

TEST_F(LineEnds, ASurgingScanWithItsPoseAndEchoesTakesTwoTicks) {
  drive(100);
  run_for(200ms);
  const std::size_t before = vehicle_.packets;
  send(vehicle_, 2250, forever);
  run_for(1ms);
  EXPECT_EQ(vehicle_.packets - before, 2U);
}

TEST_F(LineEnds, APieceThatNoLongerFitsBesideTheHeadIsRepeatedInHalves) {
  now_ = 24h * 365 * 10;  // The longer its stamps, the longer the head.
  lose_next(node_, 1);
  send(node_, max_piece_bytes - framing::frame_prefix_bytes, forever);
  run_for(1ms);
  for (std::uint64_t gap = 1; gap <= max_early_ranges; ++gap) {
    Bytes tick;
    pack(tick, TickHead{.stamp = now_});
    pack_piece_head(tick, {gap * 100'000, gap * 100'000 + 20'000});
    append(tick, Bytes(20'000));
    node_.line.receive(tick, now_, [](ByteView) { ADD_FAILURE(); });
  }
  std::vector<std::size_t> pieces;
  for (Bytes tick; pieces.size() < 2 && node_.line.write(tick, now_ + 1s); tick.clear()) {
    EXPECT_LE(tick.size(), max_tick_bytes);
    ByteView rest = tick;
    unpack_tick_head(rest);
    ASSERT_FALSE(rest.empty());
    pieces.push_back(unpack_piece(rest).bytes.size());
  }
  EXPECT_THAT(pieces, testing::ElementsAre(max_piece_bytes / 2, max_piece_bytes / 2));
}

TEST_F(LineEnds, AnyFramesArriveOnceAndInOrderWhateverTheRadioDoes) {
  for (int weather = 0; weather < 300 && !HasFailure(); ++weather) {
    radio_ = {.delay = up_to(60ms),
              .jitter = up_to(happens(0.5) ? 1ms : 40ms),
              .loss = happens(0.1) ? 1 : static_cast<double>(random_() % 50) / 100,
              .doubling = happens(0.5) ? 0 : 0.3,
              .reorders = happens(0.5)};
    for (int turn = 0; turn < 40; ++turn) {
      End& end = happens(0.5) ? vehicle_ : node_;
      const std::size_t most = happens(0.002) ? largest_frame : happens(0.2) ? 5000 : 200;
      send(end, sizeof(Label) + random_() % (most - sizeof(Label) + 1),
           happens(0.2)   ? as_soon_as_may_be
           : happens(0.2) ? forever
                          : now_ + up_to(50ms) - 5ms);
      if (happens(0.3)) node_.line.set_receipt(node_.got, now_ + up_to(50ms));
      if (happens(0.2)) end.line.send_with_tick(next_frame(end, sizeof(Label) + random_() % 2000));
      if (happens(0.01)) end.line.double_next_ticks();
      end.is_paused = happens(0.05);
      run_for(up_to(12ms));
      ASSERT_LE(vehicle_.line.receipt(), node_.got);
    }
    if (!happens(0.2)) continue;
    vehicle_.is_paused = node_.is_paused = false;
    radio_.loss = std::min(radio_.loss, 0.3);
    node_.line.set_receipt(node_.got, now_);
    const std::uint32_t receipt = node_.got;
    run_for(60s);
    expect_all_delivered_and_silence();
    EXPECT_EQ(vehicle_.line.receipt(), receipt);
  }
}

}  // namespace
}  // namespace tw::net
