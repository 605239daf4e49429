#include "client/stop_tally.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using protocol::ShardStatus;

/// A shard that follows its clock up to its stop tag, and has no other work.
struct IdleShard {
  ShardStatus status{.serving = true};

  ShardStatus serve(const protocol::Request& request, Time now) {
    status.now = now;
    const Tag reach = std::max(status.furthest, std::min(Tag{now}, status.stop.value_or(Tag::never())));
    status.activity += reach == status.furthest ? 0 : 1;
    status.furthest = reach;
    const auto* stop = std::get_if<protocol::StopAt>(&request);
    if (stop != nullptr && stop->tag >= status.furthest) status.stop = stop->tag;
    status.drained = status.stop == status.furthest;
    return status;
  }
};

ShardStatus drained_at(Tag tag, std::uint64_t activity) {
  return {.serving = true, .now = tag.time + 1s, .stop = tag, .drained = true, .activity = activity};
}

void poll(StopTally& tally, ShardId shard, const ShardStatus& answer) {
  tally.ask(shard);
  tally.answered(shard, answer);
}

TEST(StopTally, WorkBetweenTwoLooksVoidsThemBoth) {
  const Tag tag{5s};
  StopTally tally(2, tag, 100ms);
  tally.connected(0, drained_at(tag, 1));
  tally.connected(1, drained_at(tag, 1));
  poll(tally, 0, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 2));
  poll(tally, 1, drained_at(tag, 2));
  EXPECT_FALSE(tally.complete());
  poll(tally, 0, drained_at(tag, 1));
  EXPECT_TRUE(tally.complete());
}

TEST(StopTally, ASecondLookMustBeginAfterEveryFirst) {
  const Tag tag{5s};
  StopTally tally(2, tag, 100ms);
  tally.connected(0, drained_at(tag, 1));
  tally.ask(0);
  tally.connected(1, drained_at(tag, 1));
  tally.answered(0, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 1));
  EXPECT_FALSE(tally.complete());
}

TEST(StopTally, ANewLeaderIsWaitedForButVoidsNoOtherLook) {
  const Tag tag{5s};
  StopTally tally(2, tag, 100ms);
  ShardStatus taking_over = drained_at(tag, 1);
  taking_over.drained = false;
  tally.connected(0, drained_at(tag, 1));
  tally.connected(0, taking_over);
  tally.connected(1, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 1));
  poll(tally, 0, taking_over);
  EXPECT_FALSE(tally.complete());
  EXPECT_THAT(tally.obstacles(0), testing::SizeIs(1));
  tally.connected(1, taking_over);
  poll(tally, 0, drained_at(tag, 1));
  EXPECT_TRUE(tally.complete());
}

TEST(StopTally, CompletesThoughSomeShardIsAlwaysBetweenLeaders) {
  const Tag tag{5s};
  constexpr ShardId shards = 2000;
  std::mt19937 random(1);
  StopTally tally(shards, tag, 100ms);
  for (ShardId shard = 0; shard < shards; ++shard) tally.connected(shard, {.now = 1s});
  for (int sweep = 0; sweep < 10 && !tally.complete(); ++sweep) {
    for (ShardId shard = 0; shard < shards; ++shard) {
      ShardStatus status = drained_at(tag, shard);
      status.drained = random() % 100 != 0;
      if (!status.drained) tally.connected(shard, status);
      poll(tally, shard, status);
    }
  }
  EXPECT_TRUE(tally.complete());
}

TEST(StopTally, ASlowCoordinatorGetsAheadOfTheClock) {
  std::vector<IdleShard> shards(1000);
  StopTally tally(shards.size(), std::nullopt, 2s);
  Time now = 0s;
  for (ShardId shard = 0; shard < shards.size(); ++shard)
    tally.connected(shard, shards[shard].serve(protocol::GetStatus{}, now));
  for (ShardId shard = 0; !tally.complete(); shard = (shard + 1) % shards.size(), now += 5ms) {
    ASSERT_LT(now, 60s);
    tally.answered(shard, shards[shard].serve(tally.ask(shard), now));
  }
}

TEST(StopTally, OnlyComingNearerToTheStopIsHeadway) {
  const Tag tag{5s};
  StopTally tally(1, tag, 100ms);
  tally.connected(0, {.now = 1s});
  const auto moves = [&](const ShardStatus& status) {
    const std::uint64_t before = tally.headway();
    poll(tally, 0, status);
    return tally.headway() > before;
  };
  EXPECT_TRUE(moves({.now = 6s, .stop = tag, .lag = 4s}));
  EXPECT_FALSE(moves({.now = 7s, .stop = tag, .activity = 1, .lag = 5s}));
  EXPECT_TRUE(moves({.now = 8s, .stop = tag, .lag = 5s}));
  EXPECT_TRUE(moves({.now = 9s, .stop = tag, .backlogs = {{.entries = 9}}}));
  EXPECT_TRUE(moves({.now = 10s, .stop = tag, .backlogs = {{.entries = 8}}}));
  EXPECT_FALSE(moves({.now = 11s, .stop = tag, .backlogs = {{.entries = 8}}}));
}

TEST(StopTally, ProposesALaterTagIfOneIsPassed) {
  StopTally tally(1, Tag{1s}, 100ms);
  IdleShard shard;
  tally.connected(0, shard.serve(protocol::GetStatus{}, 2s));
  tally.answered(0, shard.serve(tally.ask(0), 2s));
  EXPECT_EQ(tally.tag(), Tag{2100ms});
}

TEST(StopTally, RepeatsAProposalThatAnotherCoordinatorOverwrote) {
  StopTally tally(1, Tag{5s}, 100ms);
  tally.connected(0, {.now = 1s});
  poll(tally, 0, {.now = 1s, .stop = Tag{4s}});
  EXPECT_EQ(std::get<protocol::StopAt>(tally.ask(0)).tag, Tag{5s});
}

TEST(StopTally, JoinsAStopThatIsUnderWayButNotADistantOne) {
  StopTally joins(1, std::nullopt, 100ms);
  joins.connected(0, drained_at(Tag{5s}, 1));
  EXPECT_EQ(joins.tag(), Tag{5s});
  StopTally hurries(1, std::nullopt, 100ms);
  hurries.connected(0, {.now = 1s, .stop = Tag{60s}});
  EXPECT_EQ(hurries.tag(), Tag{1100ms});
}

TEST(StopTally, NamesWhoWaitsForWhom) {
  StopTally tally(1, Tag{5s}, 100ms);
  tally.connected(0, {.stop = Tag{5s}, .waits = {{"ledger", Tag{2s}, "gate", false}}});
  EXPECT_THAT(tally.obstacles(0),
              testing::ElementsAre("ledger holds 2s, waiting for gate (never heard from)"));
}

TEST(StopTally, TwoCoordinatorsAgreeOnThousandsOfShards) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    std::vector<IdleShard> shards(3000);
    std::array tallies{StopTally(shards.size(), std::nullopt, 10ms),
                       StopTally(shards.size(), Tag{30ms}, 35ms)};
    std::array<std::vector<bool>, 2> connected;
    connected.fill(std::vector<bool>(shards.size()));
    for (Time now = 0s; !tallies[0].complete() || !tallies[1].complete(); now += 5us) {
      ASSERT_LT(now, 20s) << "seed " << seed;
      const std::size_t who = random() % 2;
      const ShardId shard = random() % shards.size();
      if (connected[who][shard]) {
        tallies[who].answered(shard, shards[shard].serve(tallies[who].ask(shard), now));
      } else {
        connected[who][shard] = true;
        tallies[who].connected(shard, shards[shard].serve(protocol::GetStatus{}, now));
      }
    }
    EXPECT_EQ(tallies[0].tag(), tallies[1].tag());
    for (const IdleShard& shard : shards) ASSERT_EQ(shard.status.furthest, tallies[0].tag());
  }
}

}  // namespace
}  // namespace tw::client
