// Wall clocks that step or were wrong: tags never go back, and the ticks do not stand still.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// The longest that the recorder went without a sum, by true time.
Duration longest_silence(Relay& relay, Duration duration) {
  Duration longest{};
  Time heard = relay.now();
  std::size_t sums = outside.sums.size();
  for (const Time end = relay.now() + duration; relay.now() < end; relay.run_for(1ms)) {
    if (std::exchange(sums, outside.sums.size()) != outside.sums.size()) heard = relay.now();
    longest = std::max(longest, relay.now() - heard);
  }
  return longest;
}

/// How far the counter's time is from true time.
Duration lead_of(Relay& relay) { return relay.status_of("counter").now - relay.now(); }

void expect_right_sums(Relay& relay) {
  const Time end = relay.status_of("counter").now + 100ms;
  ASSERT_TRUE(relay.stop_at({end}));
  relay.expect_exact(end, outside.sums.size());
}

void set_all(Relay& relay, Duration offset) {
  for (NodeId node = 0; node < 3; ++node) relay.host(node).clock_offset = offset;
}

void kill_all(Relay& relay) {
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
}

class Clocks : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Copies, Clocks, testing::Values(1U, 3U));

TEST_P(Clocks, OneHostsStepCostsNoTickEitherWay) {
  for (const Duration step : {-1500ms, -30ms, 1500ms}) {
    Relay relay{GetParam()};
    relay.run_until(1s);
    sim::Host& host = relay.host(relay.home_of("counter"));
    host.clock_offset = step;
    EXPECT_LE(longest_silence(relay, 5s), 12ms);
    EXPECT_LE(abs(lead_of(relay)), 1ms);
    EXPECT_FALSE(relay.happenings.clock_alarms.empty());
    host.clock_offset = {};
    EXPECT_LE(longest_silence(relay, 2s), 12ms);
    expect_right_sums(relay);
  }
}

TEST_P(Clocks, ALeapSecondIsSlewedAwayAndANodeThatStartsMeanwhileJoinsIn) {
  Relay relay{GetParam()};
  relay.run_until(1s);
  for (NodeId node = 0; node < 3; ++node) {
    relay.host(node).clock_offset = -1s;
    EXPECT_LE(longest_silence(relay, 70ms), 12ms);
  }
  EXPECT_LE(longest_silence(relay, 10s), 12ms);
  EXPECT_NEAR(lead_of(relay) / 1ms, -50, 8);

  relay.kill(relay.home_of("counter"));
  relay.run_for(2s);
  relay.start_all();
  relay.run_for(2s);
  EXPECT_LE(longest_silence(relay, 2s), 12ms);
  EXPECT_NEAR(lead_of(relay) / 1ms, -80, 10);
  expect_right_sums(relay);
}

TEST_P(Clocks, AHostThatStartedAheadAndIsSetRightSoonAgreesWithItsPeers) {
  Relay relay{GetParam()};
  const NodeId home = relay.home_of("counter");
  relay.kill(home);
  relay.host(home).clock_offset = 1500ms;
  relay.start(home);
  relay.run_until(3s);
  relay.host(home).clock_offset = {};
  relay.run_for(4s);
  EXPECT_LE(abs(lead_of(relay)), 6ms);
  EXPECT_LE(longest_silence(relay, 1s), 12ms);
  expect_right_sums(relay);
}

TEST_P(Clocks, AHostThatStartsAnHourAheadMakesNoTagOfIt) {
  Relay relay{GetParam()};
  relay.run_until(1s);
  const NodeId home = relay.home_of("counter");
  relay.kill(home);
  relay.host(home).clock_offset = 1h;
  relay.start(home);
  relay.run_for(40s);
  relay.kill(home);
  relay.host(home).clock_offset = {};
  relay.start(home);
  relay.run_for(3s);
  ASSERT_LE(relay.status_of("counter").furthest.time, relay.now());
  EXPECT_LE(longest_silence(relay, 1s), 12ms);
  expect_right_sums(relay);
}

TEST_P(Clocks, AfterARunWithEveryClockAnHourAheadTimeGoesOnFromTheLogs) {
  Relay relay{GetParam()};
  ASSERT_TRUE(relay.stop_at({500ms}));
  kill_all(relay);
  set_all(relay, 1h);
  relay.start_all();
  relay.run_for(1s);
  ASSERT_GT(outside.sums.rbegin()->first.time, 1h);
  kill_all(relay);
  set_all(relay, {});
  for (NodeId node = 0; node < 3; ++node) {
    relay.start(node);
    relay.run_for(700ms);
  }
  EXPECT_LE(longest_silence(relay, 2s), 12ms);
  EXPECT_LT(lead_of(relay), 1h);
  EXPECT_GT(lead_of(relay), 59min);
}

TEST_P(Clocks, AHostThatStartsWithAWrongDateKeepsItsReplayWindow) {
  Relay relay{GetParam()};
  relay.run_until(5s);
  const NodeId home = relay.home_of("counter");
  relay.kill(home);
  relay.isolate(home);
  relay.host(home).clock_offset = 30 * 24h;
  relay.start(home);
  relay.run_for(4s);
  EXPECT_EQ(relay.host(home).log(relay.find("counter").shard)->first(), 1U);
}

TEST(PinnedClocks, AHostThatStoodAsideHearsFromPeersThatHaveNothingToSay) {
  Relay relay{"[federate.counter]\ntype = 'Counter'\npin = 0\n", catalog_of<Counter>(), 3};
  relay.run_until(1s);
  set_all(relay, 6s);
  relay.run_for(2s);
  relay.host(0).clock_offset = {};
  relay.run_for(2s);
  set_all(relay, {});
  relay.run_for(5s);
  ASSERT_EQ(relay.leader_of(0), 0U);
  EXPECT_FALSE(relay.status_of("counter").clock.far_off);
}

TEST(PausedClocks, ALoneNodeRunsOnAcrossAStepBackDuringAPause) {
  outside = {};
  sim::Cluster lone{relay_file(), catalog_of<Counter, Adder, Recorder>(), 1, 1};
  lone.start_all();
  lone.run_until(1s);
  lone.host(0).pause();
  lone.run_for(1500ms);
  lone.host(0).clock_offset = -10min;
  lone.host(0).resume();
  lone.run_for(2s);
  EXPECT_GT(outside.sums.rbegin()->first.time, 4s);
}

TEST(SoleCopyClocks, ASoleCopyWhosePeersAreSilentGoesOnAfterAWhile) {
  Relay relay{1};
  relay.run_until(500ms);
  kill_all(relay);
  relay.run_until(20s);
  relay.start(relay.home_of("counter"));
  relay.run_for(900ms);
  EXPECT_FALSE(relay.leader_of(relay.find("counter").shard));
  relay.run_for(1s);
  EXPECT_GT(relay.status_of("counter").furthest.time, 21s);
}

TEST(SoleCopyClocks, AShardWithNoNeighbourElsewhereGoesByItsNodesPeers) {
  Relay relay{R"(
federate.counter = { type = "Counter", pin = 0 }
federate.adder = { type = "Adder", pin = 2, maxwait = "100ms" }
federate.recorder = { type = "Recorder", pin = 2 }
connect = [{ from = "counter.count", to = "adder.count" }, { from = "adder.sum", to = "recorder.sum" }]
)",
              catalog_of<Counter, Adder, Recorder>(), 1};
  ASSERT_NE(relay.find("adder").shard, relay.find("recorder").shard);
  relay.run_until(1s);
  relay.kill(2);
  relay.host(2).clock_offset = 10min;
  relay.start(2);
  relay.run_for(20s);
  relay.kill(2);
  relay.host(2).clock_offset = {};
  relay.start(2);
  relay.run_for(3s);
  ASSERT_LE(abs(lead_of(relay)), 6ms);
  expect_right_sums(relay);
}

TEST(SoleCopyClocks, PeersFollowALogThatRanAheadWhileTheyWereDown) {
  Relay relay{1};
  relay.run_until(500ms);
  kill_all(relay);
  const NodeId home = relay.home_of("counter");
  relay.host(home).clock_offset = 1min;
  relay.start(home);
  relay.run_for(3s);
  relay.kill(home);
  relay.host(home).clock_offset = {};
  relay.start_all();
  relay.run_for(2s);
  EXPECT_LE(longest_silence(relay, 1s), 12ms);
  EXPECT_GT(outside.sums.rbegin()->first.time, 1min);
  expect_right_sums(relay);
}

}  // namespace
}  // namespace tw::recovery
