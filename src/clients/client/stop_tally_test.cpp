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

  static std::vector<IdleShard> led_by_the_first(std::size_t count) {
    std::vector<IdleShard> shards(count);
    shards[0].status.decided_stop.number = 1;
    return shards;
  }

  ShardStatus serve(const protocol::Request& request, Time now) {
    status.now = now;
    const Tag reach = std::max(status.furthest, std::min(Tag{now}, status.stop.value_or(Tag::never())));
    status.activity += reach == status.furthest ? 0 : 1;
    status.furthest = reach;
    const auto* stop = std::get_if<protocol::StopAt>(&request);
    protocol::DecidedStop& decided = status.decided_stop;
    if (stop != nullptr && stop->tag >= status.furthest && stop->tag > status.stop &&
        !decided.has_taken_place)
      status.stop = stop->tag;
    if (decided.number != 0) decided.tag = status.stop;
    const auto* end = std::get_if<protocol::ConcludeStop>(&request);
    if (end != nullptr && end->tag == status.stop && !decided.has_taken_place)
      decided = {1, end->tag, true, end->ending};
    status.stop_agreed = status.stop.has_value();
    status.at_rest = status.drained = status.stop == status.furthest;
    return status;
  }
};

std::vector<bool> all_tick(std::size_t shards) {
  std::vector<bool> marks(shards, true);
  return marks;
}

ShardStatus drained_at(Tag tag, std::uint64_t activity) {
  return {.serving = true,
          .now = tag.time + 1s,
          .stop = tag,
          .stop_agreed = true,
          .decided_stop = {1, tag},
          .drained = true,
          .at_rest = true,
          .activity = activity};
}

/// All that is left is for the decider to log it.
bool has_found_all_drained(StopTally tally) {
  const protocol::Request request = tally.ask(0);
  const auto* end = std::get_if<protocol::ConcludeStop>(&request);
  return end != nullptr && end->ending == protocol::Ending::complete;
}

void poll(StopTally& tally, ShardId shard, const ShardStatus& answer) {
  tally.ask(shard);
  tally.answered(shard, answer);
}

TEST(StopTally, WorkBetweenTwoLooksVoidsThemBoth) {
  const Tag tag{5s};
  StopTally tally(all_tick(2), 0, tag, 100ms);
  tally.connected(0, drained_at(tag, 1));
  tally.connected(1, drained_at(tag, 1));
  poll(tally, 0, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 2));
  poll(tally, 1, drained_at(tag, 2));
  EXPECT_FALSE(has_found_all_drained(tally));
  poll(tally, 0, drained_at(tag, 1));
  EXPECT_TRUE(has_found_all_drained(tally));
}

TEST(StopTally, ForAChangeItAwaitsAClientThatNoWorkWaitsFor) {
  const Tag tag{5s};
  StopTally tally(all_tick(1), 0, tag, 100ms);
  ShardStatus behind = drained_at(tag, 1);
  behind.awaits_client = true;
  tally.connected(0, behind);
  poll(tally, 0, behind);
  EXPECT_TRUE(has_found_all_drained(tally));
  tally.await_clients();
  EXPECT_FALSE(has_found_all_drained(tally));
  StopTally out_of_patience = tally;
  out_of_patience.await_only_shards();
  EXPECT_TRUE(has_found_all_drained(out_of_patience));
  for (int look = 0; look < 2; ++look) poll(tally, 0, drained_at(tag, 2));
  EXPECT_TRUE(has_found_all_drained(tally));
}

TEST(StopTally, TellsABusyShardOnceItHasGivenUpOnClients) {
  const Tag tag{5s};
  StopTally tally(all_tick(1), 0, tag, 100ms);
  ShardStatus busy = drained_at(tag, 1);
  busy.at_rest = busy.drained = false;
  tally.connected(0, busy);
  EXPECT_FALSE(std::get<protocol::GetStatus>(tally.ask(0)).gives_up_on_clients);
  tally.await_only_shards();
  EXPECT_TRUE(std::get<protocol::GetStatus>(tally.ask(0)).gives_up_on_clients);
}

TEST(StopTally, ASecondLookMustBeginAfterEveryFirst) {
  const Tag tag{5s};
  StopTally tally(all_tick(2), 0, tag, 100ms);
  tally.connected(0, drained_at(tag, 1));
  tally.ask(0);
  tally.connected(1, drained_at(tag, 1));
  tally.answered(0, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 1));
  EXPECT_FALSE(has_found_all_drained(tally));
}

TEST(StopTally, ANewLeaderIsWaitedForButVoidsNoOtherLook) {
  const Tag tag{5s};
  StopTally tally(all_tick(2), 0, tag, 100ms);
  ShardStatus taking_over = drained_at(tag, 1);
  taking_over.at_rest = taking_over.drained = false;
  tally.connected(0, drained_at(tag, 1));
  tally.connected(0, taking_over);
  tally.connected(1, drained_at(tag, 1));
  poll(tally, 1, drained_at(tag, 1));
  poll(tally, 0, taking_over);
  EXPECT_FALSE(has_found_all_drained(tally));
  EXPECT_THAT(tally.obstacles(0), testing::SizeIs(1));
  tally.connected(1, taking_over);
  poll(tally, 0, drained_at(tag, 1));
  EXPECT_TRUE(has_found_all_drained(tally));
}

TEST(StopTally, CompletesThoughSomeShardIsAlwaysBetweenLeaders) {
  const Tag tag{5s};
  constexpr ShardId shards = 2000;
  std::mt19937 random(1);
  StopTally tally(all_tick(shards), 0, tag, 100ms);
  for (ShardId shard = 0; shard < shards; ++shard) tally.connected(shard, {.now = 4s, .decided_stop = {1}});
  for (int sweep = 0; sweep < 10 && !has_found_all_drained(tally); ++sweep) {
    for (ShardId shard = 0; shard < shards; ++shard) {
      ShardStatus status = drained_at(tag, shard);
      status.at_rest = status.drained = random() % 100 != 0;
      if (!status.drained) tally.connected(shard, status);
      poll(tally, shard, status);
    }
  }
  EXPECT_TRUE(has_found_all_drained(tally));
}

TEST(StopTally, ASlowCoordinatorGetsAheadOfTheClock) {
  std::vector<IdleShard> shards = IdleShard::led_by_the_first(1000);
  StopTally tally(all_tick(shards.size()), 0, std::nullopt, 2s);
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
  StopTally tally(all_tick(1), 0, tag, 100ms);
  tally.connected(0, {.now = 1s, .decided_stop = {1}});
  const auto moves = [&](const ShardStatus& status) {
    const std::uint64_t before = tally.headway();
    poll(tally, 0, status);
    return tally.headway() > before;
  };
  EXPECT_FALSE(moves({.now = -9s, .stop = tag}));
  EXPECT_TRUE(moves({.now = 6s, .stop = tag, .lag = 4s}));
  EXPECT_FALSE(moves({.now = 7s, .stop = tag, .activity = 1, .lag = 5s}));
  EXPECT_TRUE(moves({.now = 8s, .stop = tag, .lag = 5s}));
  EXPECT_TRUE(moves({.now = 9s, .stop = tag, .backlogs = {{.entries = 9}}}));
  EXPECT_TRUE(moves({.now = 10s, .stop = tag, .backlogs = {{.entries = 8}}}));
  EXPECT_FALSE(moves({.now = 11s, .stop = tag, .backlogs = {{.entries = 8}}}));
}

TEST(StopTally, TagsThatCrawlAreHeadwayOnlyWhileABacklogShrinks) {
  const Tag tag{5s};
  StopTally tally(all_tick(1), 0, tag, 100ms);
  tally.connected(0, {.now = 1s, .decided_stop = {1}});
  Time now = 6s;
  Time done = 2s;
  const auto moves = [&](Duration gain, std::uint64_t queued) {
    const std::uint64_t before = tally.headway();
    now += 10ms;
    done += gain;
    poll(tally, 0, {.now = now, .stop = tag, .lag = now - done, .queued_bytes = queued});
    return tally.headway() > before;
  };
  EXPECT_TRUE(moves(10us, 900));
  for (int look = 0; look < 1000; ++look) ASSERT_FALSE(moves(10us, 900 + look % 2));
  EXPECT_TRUE(moves(10us, 800));
  EXPECT_TRUE(moves(1ms, 2000));
  EXPECT_TRUE(moves(10us, 1900));
  EXPECT_FALSE(moves(10us, 900'000));
  EXPECT_TRUE(moves(10us, 899'000));
}

TEST(StopTally, ProposesALaterTagIfOneIsPassed) {
  StopTally tally(all_tick(1), 0, Tag{1s}, 100ms);
  IdleShard shard = IdleShard::led_by_the_first(1)[0];
  tally.connected(0, shard.serve(protocol::GetStatus{}, 2s));
  tally.answered(0, shard.serve(tally.ask(0), 2s));
  EXPECT_EQ(tally.tag(), Tag{2100ms});
}

TEST(StopTally, RepeatsAProposalThatDidNotStick) {
  StopTally tally(all_tick(1), 0, Tag{5s}, 100ms);
  tally.connected(0, {.now = 3500ms, .decided_stop = {1}});
  poll(tally, 0, {.now = 3500ms, .stop = Tag{4s}, .decided_stop = {1, Tag{4s}}});
  EXPECT_EQ(std::get<protocol::StopAt>(tally.ask(0)).tag, Tag{5s});
}

TEST(StopTally, JoinsAStopThatIsUnderWay) {
  StopTally joins(all_tick(1), 0, std::nullopt, 100ms);
  joins.connected(0, drained_at(Tag{5s}, 1));
  EXPECT_EQ(joins.tag(), Tag{5s});
}

TEST(StopTally, TellsNoShardOfADistantTagAndKeepsNoOtherStopAlive) {
  StopTally tally(all_tick(1), 0, Tag{60s}, 100ms);
  tally.connected(0, drained_at(Tag{5s}, 1));
  EXPECT_FALSE(std::get<protocol::GetStatus>(tally.ask(0)).stopping);
  tally.answered(0, {.now = 59s, .stop_number = 2, .decided_stop = {2}});
  const auto proposal = std::get<protocol::StopAt>(tally.ask(0));
  EXPECT_EQ(proposal.tag, Tag{60s});
  EXPECT_EQ(proposal.number, 2U);
}

TEST(StopTally, ProposesToOtherShardsOnlyWhatTheDeciderHasCommitted) {
  StopTally tally(all_tick(2), 0, Tag{2s}, 100ms);
  tally.connected(1, {.now = 1s});
  EXPECT_TRUE(std::holds_alternative<protocol::GetStatus>(tally.ask(1)));
  tally.connected(0, {.now = 1s, .stop = Tag{2s}, .decided_stop = {1}});
  EXPECT_TRUE(std::holds_alternative<protocol::GetStatus>(tally.ask(1)));
  poll(tally, 0, {.now = 1s, .stop = Tag{2s}, .decided_stop = {1, Tag{2s}}});
  EXPECT_EQ(std::get<protocol::StopAt>(tally.ask(1)).tag, Tag{2s});
}

TEST(StopTally, ConcludesOnlyOnceEachShardThatTicksHasAgreedToThatVeryTag) {
  StopTally tally({false, true, true, false}, 0, Tag{2s}, 100ms);
  const auto concludes = [&] { return std::holds_alternative<protocol::ConcludeStop>(tally.ask(0)); };
  tally.connected(0, drained_at(Tag{2s}, 1));
  tally.connected(1, drained_at(Tag{2s}, 1));
  tally.connected(2, {.serving = true, .now = 3s});
  tally.hurry();
  EXPECT_FALSE(concludes());
  poll(tally, 2, {.now = 3s, .stop = Tag{3s}});
  poll(tally, 0, drained_at(Tag{3s}, 1));
  poll(tally, 2, {.now = 3s, .stop = Tag{3s}, .stop_agreed = true});
  EXPECT_FALSE(concludes()) << "shard 1 has agreed to an earlier tag";
  poll(tally, 1, {.now = 3s, .stop = Tag{3s}});
  EXPECT_FALSE(concludes()) << "it has not committed this one";
  poll(tally, 1, {.now = 3s, .stop = Tag{3s}, .stop_agreed = true});
  const auto end = std::get<protocol::ConcludeStop>(tally.ask(0));
  EXPECT_EQ(end.tag, Tag{3s});
  EXPECT_EQ(end.ending, protocol::Ending::suspended);
}

TEST(StopTally, MakesNoNewStopInPlaceOfTheOneThatItWasToSeeThrough) {
  StopTally tally(all_tick(1), 0, StopTally::AtOnce{Tag{2s}, 1});
  tally.connected(0, {.now = 9s, .stop_number = 2, .decided_stop = {2}});
  EXPECT_TRUE(tally.is_moot());
  EXPECT_TRUE(std::holds_alternative<protocol::GetStatus>(tally.ask(0)));
}

TEST(StopTally, NamesWhoWaitsForWhom) {
  StopTally tally(all_tick(1), 0, Tag{5s}, 100ms);
  tally.connected(0, {.stop = Tag{5s}, .waits = {{"ledger", Tag{2s}, "gate", false}}});
  EXPECT_THAT(tally.obstacles(0),
              testing::ElementsAre("ledger holds 2s, waiting for gate (never heard from)"));
}

TEST(StopTally, TwoCoordinatorsAgreeOnThousandsOfShards) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    std::vector<IdleShard> shards = IdleShard::led_by_the_first(3000);
    std::array tallies{StopTally(all_tick(shards.size()), 0, std::nullopt, 10ms),
                       StopTally(all_tick(shards.size()), 0, Tag{30ms}, 35ms)};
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
