#include "client/stop.hpp"

#include <gtest/gtest.h>

#include "client/crowd_fixture.hpp"
#include "client/operator.hpp"

namespace tw::client {
namespace {

TEST(Stop, CompletesOnAThousandNodesWhoseLeadersKeepChanging) {
  Crowd crowd{1000, 50};
  const StopResult result = stop_federation({crowd.address()}, {.timeout = 60s});
  crowd.halt();
  ASSERT_TRUE(result.complete());
  for (const protocol::ShardStatus& shard : crowd.shards()) ASSERT_EQ(shard.furthest, result.tag);
  EXPECT_EQ(crowd.exits(), 1000U);
}

TEST(Stop, DoesNotCallEveryCopyOfAThousandShardsBecauseItsCallsAreSlow) {
  Crowd crowd{1000, 1'000'000};
  crowd.slow_down_calls(5ms);
  EXPECT_TRUE(stop_federation({crowd.address()}, {.timeout = 60s}).complete());
  crowd.halt();
  EXPECT_LT(crowd.calls_to_shards(), 2000U);
}

TEST(Stop, ForAChangeItWaitsLongerOnlyForAPortThatTheChangeNeeds) {
  for (const bool is_needed : {true, false}) {
    Crowd crowd{1, 1'000'000'000};
    crowd.keep_a_port_late(is_needed ? 50 : 1'000'000);
    stop_federation({crowd.address()}, {.timeout = 1h,
                                        .limit_for_laggards = 0s,
                                        .limit_for_needed = 1h,
                                        .needed_ports = {Crowd::late_port + (is_needed ? 0 : 1)},
                                        .for_change = true});
    crowd.halt();
    EXPECT_EQ(crowd.shards().front().awaits_client, !is_needed);
  }
}

void expect_a_stop_with_few_calls(Duration each_call) {
  constexpr std::uint32_t shards = 200;
  Crowd crowd{shards, 1'000'000};
  crowd.slow_down_calls(each_call);
  EXPECT_TRUE(stop_federation({crowd.address()}, {.timeout = 60s}).complete());
  crowd.halt();
  EXPECT_LT(crowd.calls_to_shards(), 3 * shards);
}

TEST(Stop, CompletesThoughItsCallsAreAnsweredMoreSlowlyThanItsPatienceRunsOut) {
  expect_a_stop_with_few_calls(40ms);
}

TEST(Stop, GivesUpNoCallThatIsOnlyQueuedBehindItsOthers) { expect_a_stop_with_few_calls(120ms); }

TEST(Operator, CallsAShardAgainOnlyAfterItsLeaderHasChanged) {
  Crowd crowd{1, 10};
  std::size_t changes = 0;
  {
    Operator federation{{crowd.address()}, {}};
    for (int answers = 0; answers < 100;) {
      if (federation.ask_leaders({{0, protocol::GetStatus{}}}, 60s).empty()) {
        ++changes;
      } else {
        ++answers;
      }
    }
  }
  crowd.halt();
  EXPECT_GT(changes, 0U);
  EXPECT_EQ(crowd.calls_to_shards(), changes + 1);
}

TEST(Stop, IsCalledOffIfGivenUpBeforeEveryShardWasCalled) {
  constexpr std::uint32_t shards = 200;
  std::stop_source give_up;
  Crowd crowd{shards, 50};
  crowd.freeze_shards([&] { give_up.request_stop(); });
  const StopResult result =
      stop_federation({crowd.address()}, {.timeout = 60s, .give_up = give_up.get_token()});
  crowd.halt();
  EXPECT_EQ(result.ending, protocol::Ending::called_off);
  EXPECT_EQ(result.obstacles.size(), shards);
  EXPECT_EQ(crowd.exits(), 0U);
}

}  // namespace
}  // namespace tw::client
