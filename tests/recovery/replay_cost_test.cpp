// A copy that replays shares its thread with other shards. If replay is much dearer than the work that it
// repeats, or does not yield, their leaders are deposed, and then those shards must be replayed as well.

#include <gmock/gmock.h>

#include "order/replay.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// An adder with a long queue of messages, from 10 s on, that have overtaken earlier ones.
class ReplayOfLateMessages : public testing::Test {
 protected:
  ReplayOfLateMessages() {
    replay(history::Timeout{adder, 0, Tag{9s}, Tag{}, Tag{9s, 1}});
    for (Time time = 10s; time < 11s; time += 1ms) arrive(time);
  }

  void arrive(Time time) { replay(history::Arrive{shard.inbound[0].first_channel, Tag{time}, payload}); }
  void judge_tardy(Time time) { replay(history::Tardy{adder, 0, Tag{time}, Tag{9s}}); }
  const order::MessageQueue& queue() { return state.members[adder].inputs[0].queue; }

  const abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
  const sim::Cluster cluster{relay_file(), catalog, 3, 1};
  const ShardSpec& shard = cluster.plan().shards[cluster.find("adder").shard];
  const std::uint32_t adder = cluster.find("adder").federate;
  const Bytes payload = to_bytes(std::uint64_t{1});
  storage::SimShelf shelf;
  order::State state{shard, catalog, shelf};
  order::Replay replay{state};
};

TEST_F(ReplayOfLateMessages, TardyOnesNeverEnterTheQueue) {
  const std::size_t shelved = shelf.portions_ever_put();
  for (Time time = 1s; time < 2s; time += 1ms) {
    arrive(time);
    ASSERT_EQ(queue().next_tag(), Tag{10s});
    judge_tardy(time);
  }
  replay.end_batch();
  EXPECT_EQ(queue().copies().size(), 1000U);
  EXPECT_EQ(shelf.portions_ever_put(), shelved);
}

TEST_F(ReplayOfLateMessages, ThoseWithNoVerdictYetWaitInOrder) {
  arrive(2s);
  arrive(1s);
  replay.end_batch();
  const order::Latecomers& waiting = state.members[adder].latecomers;
  EXPECT_THAT(waiting.copies(0),
              testing::UnorderedElementsAre(std::pair{Tag{1s}, payload}, std::pair{Tag{2s}, payload}));
  EXPECT_EQ(waiting.front(0).tag, Tag{1s});
  judge_tardy(1s);
  EXPECT_EQ(waiting.front(0).tag, Tag{2s});
  EXPECT_EQ(queue().next_tag(), Tag{10s});
}

struct Tally : Federate {
  struct State {
    int ticks = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};

  static inline Time earliest = forever;

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) { earliest = std::min<Time>(earliest, 10ms * state.ticks++); });
  }
};

// Its own last snapshot may be from before a quarantine, and would have it run the broken code again.
TEST(ReplayOfACopyThatWasBehind, BeginsAtTheLatestSnapshotThatItIsSent) {
  sim::Cluster cluster{R"(federate.tally = { type = "Tally", maxwait = "10ms" })", catalog_of<Tally>(), 3, 3};
  cluster.options.snapshot_interval = 200ms;
  cluster.start_all();
  cluster.run_until(1s);
  const ShardId shard = cluster.find("tally").shard;
  const NodeId behind = cluster.leader_of(shard).value();
  cluster.kill(behind);
  cluster.run_until(3s);
  for (NodeId node = 0; node < 3; ++node) {
    if (node != behind) cluster.kill(node);
  }
  Tally::earliest = forever;
  cluster.start_all();
  cluster.run_until(5s);
  EXPECT_GT(Tally::earliest, 2s);
  EXPECT_LT(Tally::earliest, 4s);
}

/// Its reactions take a millisecond each.
struct Plodder : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};

  static inline sim::Timeline* timeline = nullptr;
  static inline int in_this_turn = 0;
  static inline int most_in_a_turn = 0;

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {
      most_in_a_turn = std::max(most_in_a_turn, ++in_this_turn);
      timeline->at(timeline->now(), [] { in_this_turn = 0; });
      timeline->spend(1ms);
    });
  }
};

struct CountedTicker : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};

  static inline Time counted_from{};
  static inline int runs = 0;

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/, Tag now) { runs += now.time >= counted_from ? 1 : 0; });
  }
};

TEST(ReplayOnACrowdedHost, DoesNotBeginAtEachSilenceOfTheLeader) {
  sim::Cluster cluster{R"(federate.ticker.type = "CountedTicker"
                          budget.soon = { federates = "ticker", within = "40ms" })",
                       catalog_of<CountedTicker>(), 3, 3};
  cluster.start_all();
  cluster.run_until(3s);
  const ShardId shard = cluster.find("ticker").shard;
  const NodeId leader = cluster.leader_of(shard).value();
  for (const NodeId node : {0, 1, 2})
    cluster.host(node).post_to_all([](shard::Worker& worker) { worker.set_crowded(true); });
  cluster.run_for(100ms);
  CountedTicker::counted_from = cluster.now();
  CountedTicker::runs = 0;
  for (int silence = 0; silence < 5; ++silence) {
    cluster.host(leader).pause();
    cluster.run_for(100ms);
    cluster.host(leader).resume();
    cluster.run_for(300ms);
  }
  EXPECT_EQ(cluster.leader_of(shard), leader);
  EXPECT_LE(CountedTicker::runs, 2 * 201);  // The leader and its heir.
}

TEST(ReplayOfSlowReactions, YieldsItsThreadWellWithinAHeartbeat) {
  sim::Cluster cluster{R"(federate.plodder = { type = "Plodder", maxwait = "10ms" })", catalog_of<Plodder>(),
                       3, 3};
  Plodder::timeline = &cluster.timeline;
  cluster.options.snapshot_interval = 1h;
  cluster.start_all();
  cluster.run_until(3s);
  const ShardId shard = cluster.find("plodder").shard;
  const NodeId first = cluster.leader_of(shard).value();
  EXPECT_LT(Plodder::most_in_a_turn, 10);
  cluster.kill(first);
  while (!cluster.leader_of(shard) && cluster.now() < 10s) cluster.run_for(1ms);
  EXPECT_NE(cluster.leader_of(shard).value(), first);
  EXPECT_LT(Plodder::most_in_a_turn, 10);
}

}  // namespace
}  // namespace tw::recovery
