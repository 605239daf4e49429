#include "skew/clock_watch.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/varint.hpp"

namespace tw::skew {
namespace {

using namespace std::chrono_literals;
using std::chrono::abs;

/// Hosts in a row. Each talks to its neighbours every 10 ms, through the real encoding.
class Row : public testing::Test {
 protected:
  struct Host {
    Duration boot{};  // Its steady clock at the start.
    Duration skew{};
    int drift_ppm = 0;
    bool up = true;
    std::optional<ClockWatch> watch;
  };

  void add(Duration skew, int drift_ppm = 0) {
    hosts.push_back({static_cast<int>(hosts.size() + 1) * 1000h, skew, drift_ppm});
    boot(static_cast<NodeId>(hosts.size() - 1));
  }

  void boot(NodeId node) {
    hosts[node].watch.emplace(WorkerAddress{node, 0}, steady(node), local(node)).declare(5ms);
  }

  [[nodiscard]] Duration elapsed(NodeId node) const { return now + now * hosts[node].drift_ppm / 1'000'000; }
  [[nodiscard]] Duration steady(NodeId node) const { return hosts[node].boot + elapsed(node); }
  [[nodiscard]] Time local(NodeId node) const { return hosts[node].skew + elapsed(node); }

  ClockWatch& watch(NodeId node) {
    ClockWatch& it = *hosts[node].watch;
    it.set_time(steady(node));
    it.set_setting(local(node) - steady(node));
    return it;
  }

  void send(NodeId from, NodeId to) {
    const std::optional<Beacon> beacon = watch(from).beacon_for({to, 0});
    if (!beacon) return;
    Bytes bytes;
    pack(bytes, *beacon);
    const Duration extra{std::uniform_int_distribution<Duration::rep>{0, jitter.count()}(random)};
    flying.emplace(now + (from < to ? delay_up : delay_down) + extra, std::tuple{from, to, bytes});
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end;) {
      const Time next = now + 10ms;
      for (NodeId node = 0; node < hosts.size(); ++node) {
        if (!hosts[node].up) continue;
        for (const Alarm& alarm : watch(node).review())
          alarms.emplace_back(node, alarm.peer.node, alarm.raised);
        if (node > 0) send(node, node - 1);
        if (node + 1 < hosts.size()) send(node, node + 1);
      }
      for (; !flying.empty() && flying.begin()->first <= next; flying.erase(flying.begin())) {
        now = flying.begin()->first;
        const auto& [from, to, bytes] = flying.begin()->second;
        ByteView in = bytes;
        watch(to).hear({from, 0}, unpack_beacon(in));
      }
      now = next;
    }
  }

  void expect_true_offset(NodeId from, NodeId to, Duration widest) {
    const history::Offset offset = watch(from).offset_to({to, 0});
    EXPECT_LE(abs(offset.value - (local(to) - local(from))), offset.bound);
    EXPECT_LE(offset.bound, widest);
  }

  Time cluster_time(NodeId node) { return local(node) + watch(node).bearing().offset.value; }

  Time now{};
  Duration delay_up = 1ms;
  Duration delay_down = 1ms;
  Duration jitter = 200us;
  std::vector<Host> hosts;
  std::multimap<Time, std::tuple<NodeId, NodeId, Bytes>> flying;
  std::vector<std::tuple<NodeId, NodeId, bool>> alarms;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(Row, TheTruthStaysWithinTheBoundUnderDriftJitterAndOneSidedDelay) {
  add(2ms, 200);
  add(-1ms, -200);
  EXPECT_EQ(watch(0).offset_to({1, 0}).bound, forever);
  run_for(200ms);
  for (const auto& [up, spread] : {std::pair{1ms, 0ms}, {1ms, 80ms}, {30ms, 1ms}, {0ms, 0ms}}) {
    delay_up = up;
    jitter = spread;
    for (int look = 0; look < 300; ++look) {
      run_for(70ms);
      expect_true_offset(0, 1, 17ms);
      expect_true_offset(1, 0, 17ms);
    }
  }
  expect_true_offset(0, 1, 700us);
}

TEST_F(Row, AStepBackwardsShowsInTheNextFrame) {
  add(0ms);
  add(0ms);
  run_for(1s);
  hosts[1].skew = -1s;
  run_for(10ms);
  expect_true_offset(0, 1, 1300us);
  expect_true_offset(1, 0, 1300us);
}

TEST_F(Row, ItStartsAfreshWhenAPeerIsBooted) {
  add(0ms);
  add(3ms);
  for (const Duration uptime : {1h, 5000h}) {
    run_for(1s);
    hosts[1].boot = uptime;
    boot(1);
    run_for(200ms);
    expect_true_offset(0, 1, 1300us);
    expect_true_offset(1, 0, 1300us);
  }
}

TEST_F(Row, HostsThatNeverMeetShareOneTimelineAlsoOnceItsKeeperIsGone) {
  for (int node = 0; node < 8; ++node) add(node % 2 == 0 ? 2ms : -2ms, 20 * node);
  for (const NodeId keeper : {0U, 1U}) {
    run_for(5s);
    for (NodeId node = keeper; node < hosts.size(); ++node) {
      const history::Bearing bearing = watch(node).bearing();
      EXPECT_EQ(bearing.reference, keeper);
      EXPECT_LE(abs(cluster_time(node) - cluster_time(keeper)),
                std::min<Duration>(bearing.offset.bound, 500us));
      EXPECT_LE(watch(node).peers().size(), 2U);
    }
    hosts[keeper].up = false;
  }
}

TEST_F(Row, TheClusterTimeDoesNotFollowItsKeepersStep) {
  add(0ms);
  add(0ms);
  run_for(1s);
  hosts[0].skew = -1s;
  run_for(1s);
  EXPECT_LE(abs(cluster_time(0) - now), 200us);
  EXPECT_EQ(watch(0).bearing().shift, -5ms);
  EXPECT_EQ(watch(1).bearing().shift, 0ms);
}

TEST_F(Row, AnAlarmNeedsCertaintyAndIsRaisedOnce) {
  add(0ms);
  add(0ms);
  add(4ms);
  delay_up = 30ms;
  run_for(1s);
  EXPECT_TRUE(alarms.empty());
  delay_up = 1ms;
  hosts[2].skew = 7ms;
  run_for(1s);
  EXPECT_EQ(watch(1).alarms().at(0).node, 2U);
  hosts[2].skew = 0ms;
  run_for(1s);
  std::ranges::stable_sort(alarms, {}, [](const auto& alarm) { return std::get<0>(alarm); });
  EXPECT_EQ(alarms, (decltype(alarms){{1, 2, true}, {1, 2, false}, {2, 1, true}, {2, 1, false}}));
}

TEST_F(Row, OfTwoHostsFarApartTheOneThatJumpedStandsAside) {
  add(0ms);
  add(0ms);
  run_for(1s);
  hosts[0].skew = 3h;
  run_for(1s);
  EXPECT_TRUE(watch(0).is_far_off());
  EXPECT_FALSE(watch(1).is_far_off());
  hosts[1].skew = 3h;
  run_for(1s);
  EXPECT_FALSE(watch(0).is_far_off());
  EXPECT_FALSE(watch(1).is_far_off());
}

TEST(Stalls, SleepIsNoneButOversleepingIs) {
  ClockWatch watch{{}, 1h, 0ms};
  watch.set_time(1h);
  watch.will_sleep(50ms);
  watch.set_time(1h + 50ms);
  EXPECT_EQ(watch.stalls(), 0U);
  watch.will_sleep(10ms);
  watch.set_time(1h + 360ms);
  watch.set_time(1h + 365ms);
  EXPECT_EQ(watch.worst_stall().from, 60ms);
  EXPECT_EQ(watch.worst_stall().until, 360ms);
  EXPECT_EQ(watch.last_stall().length(), 5ms);
}

TEST(Beacons, AShortOrAbsurdOneIsRefused) {
  Bytes bytes;
  pack(bytes, Beacon{1h, -1h, 5ms, {}});
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ByteView part{bytes.data(), size};
    EXPECT_THROW(unpack_beacon(part), DecodeError);
  }
  const Bytes huge{0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0x7F};
  ByteView in = huge;
  EXPECT_THROW(unpack_time(in), DecodeError);
}

}  // namespace
}  // namespace tw::skew
