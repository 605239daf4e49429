// A stop whose coordinator has gone ends by itself, whichever nodes are restarted.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

void propose_to_all(Relay& relay, Tag tag) {
  for (const ShardSpec& shard : relay.plan().shards)
    ASSERT_EQ(std::get<protocol::ShardStatus>(relay.ask(shard.id, protocol::StopAt{tag}).value()).stop, tag);
}

std::size_t sums_between(Time from, Time until) {
  return std::distance(outside.sums.lower_bound({from}), outside.sums.lower_bound({until}));
}

/// Every tick from `from` on has its sum, and no sum is wrong.
void expect_running_since(Relay& relay, Time from) {
  relay.run_until(from + 1100ms);
  EXPECT_EQ(sums_between(from, from + 1s), 100U);
  const Time end = from + 1500ms;
  ASSERT_TRUE(relay.stop_at({end}));
  relay.expect_exact(end, outside.sums.size());
}

class AbandonedStop : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Copies, AbandonedStop, testing::Values(1U, 3U));

TEST_P(AbandonedStop, CostsNoTickIfAllNodesStartAgainBeforeItsTag) {
  Relay relay{GetParam()};
  relay.run_until(300ms);
  propose_to_all(relay, {2s});
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_until(500ms);
  relay.start_all();
  relay.run_until(2505ms);
  EXPECT_EQ(outside.sums.size(), 251U);
  relay.expect_exact(3s, 301);
}

TEST_P(AbandonedStop, CostsNoTickIfItsTagIsFarAhead) {
  Relay relay{GetParam()};
  relay.run_until(300ms);
  propose_to_all(relay, {5s});
  relay.run_until(5505ms);
  EXPECT_EQ(outside.sums.size(), 551U);
  relay.expect_exact(6s, 601);
}

TEST_P(AbandonedStop, EndsWhicheverNodesStartAgainAndWhenever) {
  for (const Time killed_at : {400ms, 1500ms}) {
    for (unsigned restarted = 0; restarted < 8; ++restarted) {
      SCOPED_TRACE(fmt::format("nodes {:03b} at {} ms", restarted, killed_at / 1ms));
      Relay relay{GetParam()};
      relay.run_until(300ms);
      propose_to_all(relay, {1s});
      relay.run_until(killed_at);
      for (NodeId node = 0; node < 3; ++node) {
        if ((restarted >> node & 1U) != 0) relay.kill(node);
      }
      relay.run_for(100ms);
      relay.start_all();
      expect_running_since(relay, 6s);
    }
  }
}

TEST_P(AbandonedStop, EndsInTheOneShardThatHeardOfIt) {
  for (const char* federate : {"counter", "adder", "recorder"}) {
    Relay relay{GetParam()};
    relay.run_until(300ms);
    relay.ask(relay.find(federate).shard, protocol::StopAt{{500ms}});
    expect_running_since(relay, 4s);
  }
}

TEST_P(AbandonedStop, IsNotOneWhoseCoordinatorStillWaits) {
  Relay relay{GetParam()};
  ASSERT_TRUE(relay.stop_at({500ms}));
  relay.host(0).pause();
  relay.run_for(10s);
  relay.host(0).resume();
  relay.run_for(10s);
  relay.expect_exact(500ms, 51);
}

}  // namespace
}  // namespace tw::recovery
