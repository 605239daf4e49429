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
