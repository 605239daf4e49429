#include "recovery/relay.hpp"
#include "storage/repairs.hpp"

namespace tw::recovery {
namespace {

class Restart : public testing::TestWithParam<std::tuple<std::uint32_t, const char*>> {
 protected:
  Relay relay{std::get<0>(GetParam())};
  NodeId victim = relay.home_of(std::get<1>(GetParam()));
};

TEST_P(Restart, AKilledNodeLosesAndDoublesNothing) {
  for (const Time crash : {Time{250ms}, Time{730ms + 200us}, Time{1200ms + 700us}}) {
    relay.run_until(crash);
    relay.kill(victim);
    relay.run_for(200ms);
    relay.start(victim);
  }
  relay.expect_exact(2s, 201);
}

TEST_P(Restart, PowerLossEverywhereLosesNothingSaved) {
  relay.run_until(500ms + 400us);
  for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
  relay.run_for(300ms);
  relay.start(victim);
  relay.run_for(100ms);
  relay.start_all();
  relay.expect_exact(2s, 201);
}

TEST_P(Restart, ALeaderThatWasPausedOrCutOffContradictsNobody) {
  relay.run_until(300ms + 100us);
  relay.host(victim).pause();
  relay.run_for(300ms);
  relay.host(victim).resume();
  relay.run_until(2s);
  relay.isolate(victim);
  relay.run_for(1s);
  relay.heal();
  relay.expect_exact(4s, 401);
}

INSTANTIATE_TEST_SUITE_P(Relay, Restart,
                         testing::Combine(testing::Values(1U, 3U),
                                          testing::Values("counter", "adder", "recorder")),
                         [](const auto& info) {
                           return fmt::format("{}_{}_copies", std::get<1>(info.param),
                                              std::get<0>(info.param));
                         });

TEST(Failover, AReplayThatOutlastsEveryTermStillEnds) {
  Relay relay{3};
  relay.options.snapshot_interval = 1h;
  const auto restart_all = [&] {
    for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
    relay.start_all();
  };
  restart_all();
  relay.run_until(9s);
  for (NodeId node = 0; node < 3; ++node)
    relay.host(node).fastest_sync = relay.host(node).slowest_sync = 15ms;
  restart_all();
  const ShardId shard = relay.find("counter").shard;
  int terms = 0;
  for (; !relay.leader_of(shard) && terms < 30; ++terms) {
    for (NodeId node = 0; node < 3; ++node) relay.isolate(node);
    relay.run_for(120ms);
    relay.heal();
    relay.run_for(200ms);
  }
  EXPECT_GT(terms, 1);
  EXPECT_LT(terms, 30);
}

TEST(Failover, WorkGoesOnWithin100msAndComesHome) {
  Relay relay{3};
  const NodeId home = relay.home_of("adder");
  relay.run_until(1s + 5ms);
  relay.lose_power(home);
  relay.run_for(100ms);
  EXPECT_EQ(outside.sums.rbegin()->first.time, 1100ms);
  relay.host(home).wipe();
  relay.start(home);
  relay.run_until(8s);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), home);
  relay.expect_exact(9s, 901);
}

TEST(Failover, ALossyNetworkCostsOnlyTime) {
  Relay relay{3};
  relay.fabric.weather = {.delay = 1ms, .jitter = 1ms, .loss = 0.05, .duplication = 0.05, .reordering = 0.05};
  relay.expect_exact(3s, 301);
}

TEST(Stop, TimersHaveNoTicksUntilTheNextStartAndStateGoesOn) {
  Relay relay{3};
  relay.expect_exact(500ms, 51);
  ASSERT_TRUE(relay.conclude_stop());
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_until(10s);
  relay.options.resume_at = 10500ms;
  relay.start_all();
  relay.run_for(400ms);
  relay.expect_exact(11s, 102);
  EXPECT_EQ(outside.sums.upper_bound({500ms})->first, Tag{10500ms});
}

TEST(Stop, OneThatAShardWithATimerMissedLeavesOutNoTick) {
  Relay relay{1};
  relay.run_until(300ms);
  relay.kill(relay.home_of("counter"));
  EXPECT_FALSE(relay.stop_at({500ms}, 200ms));
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_until(10s);
  relay.options.resume_at = 10500ms;
  relay.start_all();
  relay.run_for(400ms);
  relay.expect_exact(11s, 1101);
}

TEST(Stop, ATagThatWasPassedIsNotAccepted) {
  Relay relay{1};
  relay.run_until(500ms);
  const auto reply = relay.ask(relay.find("counter").shard, protocol::StopAt{{100ms}});
  EXPECT_EQ(std::get<protocol::ShardStatus>(reply.value()).stop, std::nullopt);
  relay.expect_exact(1s, 101);
}

TEST(Stop, AnIdleShardIsNotDrainedUntilTheStopIsCommitted) {
  Relay relay{1};
  ASSERT_TRUE(relay.stop_at({500ms}));
  const NodeId node = relay.home_of("adder");
  relay.host(node).fastest_sync = relay.host(node).slowest_sync = 100ms;
  ASSERT_FALSE(relay.ask(relay.find("adder").shard, node, protocol::StopAt{{505ms}}, 1ms).has_value());
  EXPECT_EQ(relay.status_of("adder").stop, Tag{505ms});
  EXPECT_FALSE(relay.status_of("adder").drained);
  relay.run_for(1s);
  EXPECT_TRUE(relay.status_of("adder").drained);
}

TEST(Stop, ACopyThatIsRefilledAfterDamageDoesNotEndIt) {
  Relay relay{3};
  ASSERT_TRUE(relay.stop_at({1s}) && relay.conclude_stop());
  const NodeId home = relay.home_of("counter");
  const ShardId shard = relay.find("counter").shard;
  sim::Volume& volume = relay.host(home).volumes().at(shard);
  relay.host(home).log(shard)->repairs()->give_up("it cannot be mended in place");
  relay.run_for(3s);
  ASSERT_EQ(volume.repairs, 1U);
  ASSERT_EQ(relay.leader_of(shard), home);
  EXPECT_EQ(relay.status_of("counter").stop, Tag{1s});
}

TEST(Stop, ANodeThatStartedWithItsClockAheadDoesNotEndIt) {
  Relay relay{3};
  const NodeId home = relay.home_of("adder");
  relay.run_until(300ms);
  relay.kill(home);
  relay.host(home).clock_offset = 1s;
  relay.start(home);
  relay.host(home).clock_offset = 0s;
  ASSERT_TRUE(relay.stop_at({400ms}) && relay.conclude_stop());
  relay.run_for(2s);
  ASSERT_EQ(relay.leader_of(relay.find("adder").shard), home);
  EXPECT_EQ(relay.status_of("adder").stop, Tag{400ms});
}

}  // namespace
}  // namespace tw::recovery
