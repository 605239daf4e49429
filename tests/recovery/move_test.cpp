#include <gmock/gmock.h>

#include "config/load.hpp"
#include "recovery/relay.hpp"
#include "shard/envelope.hpp"
#include "storage/log_reader.hpp"

namespace tw::recovery {
namespace {

using testing::HasSubstr;

class Moves : public testing::Test {
 protected:
  void start(const Cluster& cluster, const std::string& file = relay_file()) {
    const abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
    relay_.emplace(config::prepare_text(file, catalog, cluster).plan, catalog);
    relay().run_until(1s);
  }
  static Cluster cluster_of(std::uint32_t nodes) {
    Cluster cluster = config::local_cluster(nodes);
    cluster.repair_after = 2s;
    return cluster;
  }

  Relay& relay() { return relay_.value(); }
  ShardId shard_of(std::string_view federate) { return relay().find(federate).shard; }
  NodeId holder(ShardId shard, std::size_t place) { return relay().shards()[shard].copies[place].node; }
  bool holds_any(NodeId node) {
    return std::ranges::any_of(relay().shards(), [&](const ShardSpec& shard) {
      return std::ranges::count(shard.copies, node, &WorkerAddress::node) > 0;
    });
  }
  protocol::ShardStatus status(ShardId shard) {
    return std::get<protocol::ShardStatus>(relay().ask(shard, protocol::GetStatus{}).value());
  }
  void expect_three_copies() {
    for (const ShardSpec& shard : relay().shards()) EXPECT_EQ(status(shard.id).current_copies, 3U);
  }
  void move(ShardId shard, std::size_t place, NodeId to) {
    const NodeId from = holder(shard, place);
    for (int tries = 0; tries < 100 && (holder(shard, place) != to || relay().roster(shard).filling != none);
         ++tries) {
      relay().ask(shard, protocol::MoveCopy{from, to});
      relay().run_for(100ms);
    }
    ASSERT_EQ(holder(shard, place), to);
    ASSERT_EQ(relay().roster(shard).filling, none);
  }
  std::vector<NodeId> idle_nodes() {
    std::vector<NodeId> idle;
    for (NodeId node = 0; node < relay().plan().cluster.nodes.size(); ++node) {
      if (!holds_any(node)) idle.push_back(node);
    }
    return idle;
  }
  void expect_exact() {
    const Time end = std::chrono::ceil<std::chrono::seconds>(relay().now() + 1s);
    relay().expect_exact(end, end / 10ms + 1);
  }
  /// The recorder's budget is 100 ms.
  Duration worst_lag() {
    std::map<Tag, Time> first;
    for (const sim::Happenings::Release& release : relay().happenings.releases)
      first.try_emplace(release.tag, release.time);
    Duration worst{};
    for (const auto& [tag, time] : first) worst = std::max(worst, time - tag.time);
    return worst;
  }

 private:
  std::optional<Relay> relay_;
};

TEST_F(Moves, ThreeNodesAreLostInTurnAndEachIsMadeUpForWithin30SecondsByDefault) {
  start(config::local_cluster(8));
  const ShardSpec planned = relay().shards()[shard_of("adder")];
  for (const WorkerAddress copy : planned.copies) {
    relay().lose_power(copy.node);
    relay().run_for(14s);
    EXPECT_TRUE(holds_any(copy.node));
    relay().run_for(16s);
    EXPECT_FALSE(holds_any(copy.node));
    expect_three_copies();
  }
  EXPECT_LT(worst_lag(), 100ms);
  expect_exact();
}

TEST_F(Moves, ANodeThatIsBackInTimeKeepsItsCopies) {
  start(cluster_of(5));
  for (int times = 0; times < 3; ++times) {
    relay().lose_power(1);
    relay().run_for(1500ms);
    relay().start(1);
    relay().run_for(500ms);
  }
  for (const ShardSpec& shard : relay().shards()) EXPECT_EQ(relay().roster(shard.id).version, 0U);
  expect_exact();
}

TEST_F(Moves, APauseOfEveryNodeMovesNothing) {
  start(cluster_of(5));
  for (NodeId node = 0; node < 5; ++node) relay().host(node).pause();
  relay().run_for(4s);
  for (NodeId node = 0; node < 5; ++node) {
    relay().host(node).resume();
    relay().run_for(200ms);
  }
  relay().run_for(5s);
  for (const ShardSpec& shard : relay().shards()) EXPECT_EQ(relay().roster(shard.id).version, 0U);
}

TEST_F(Moves, ALeaderThatWasFrozenThroughItsRepairContradictsNobodyAndGivesUpItsLog) {
  start(cluster_of(5));
  const ShardId shard = shard_of("adder");
  const NodeId frozen = holder(shard, 0);
  relay().host(frozen).pause();
  relay().run_for(8s);
  ASSERT_FALSE(holds_any(frozen));
  relay().host(frozen).resume();
  relay().run_for(1s);
  EXPECT_EQ(relay().host(frozen).log(shard), nullptr);
  EXPECT_EQ(storage::LogReader{relay().host(frozen).volumes().at(shard).disk}.last(), 0U);
  expect_exact();
}

TEST_F(Moves, ANodeGetsItsCopiesBackOnceItHasProvedItselfButNotThoseThatAnOperatorMoved) {
  start(cluster_of(6));
  const ShardId asked = shard_of("counter");
  const NodeId left = holder(asked, 1);
  NodeId spare = 0;
  while (std::ranges::count(relay().shards()[asked].copies, spare, &WorkerAddress::node) > 0) ++spare;
  move(asked, 1, spare);

  const ShardId shard = shard_of("adder");
  const NodeId away = holder(shard, 0);
  relay().lose_power(away);
  relay().run_for(8s);
  ASSERT_FALSE(holds_any(away));
  for (int times = 0; times < 3; ++times) {
    relay().start(away);
    relay().run_for(2s);
    relay().lose_power(away);
    relay().run_for(1s);
    EXPECT_FALSE(holds_any(away));
  }
  relay().start(away);
  relay().run_for(12s);
  EXPECT_EQ(holder(shard, 0), away);
  EXPECT_EQ(relay().leader_of(shard), away);
  EXPECT_NE(holder(asked, 1), left);
  EXPECT_LT(worst_lag(), 100ms);
  expect_exact();
}

TEST_F(Moves, ACopyThatHaltedForItsDiskMovesAndDoesNotComeBack) {
  start(cluster_of(8));
  const ShardId shard = shard_of("adder");
  const NodeId failing = holder(shard, 1);
  relay().host(failing).volumes().at(shard).disk.fail_syncs(true);
  relay().run_for(20s);
  EXPECT_NE(holder(shard, 1), failing);
  EXPECT_EQ(relay().roster(shard).version, 2U);
  EXPECT_EQ(status(shard).current_copies, 3U);
}

TEST_F(Moves, ADrainedNodeMayBeAwayTwentyTimesAsLong) {
  start(cluster_of(5));
  const NodeId node = holder(shard_of("adder"), 0);
  relay().host(node).post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
  relay().run_for(2s);
  relay().kill(node);
  relay().run_for(38s);
  for (const ShardSpec& shard : relay().shards()) EXPECT_EQ(relay().roster(shard.id).version, 0U);
  relay().run_for(6s);
  EXPECT_FALSE(holds_any(node));
}

TEST_F(Moves, ACopyLeavesANodeThatLimpsAndStaysAwayUntilItHasLongBeenPunctual) {
  start(cluster_of(8));
  const ShardId shard = shard_of("adder");
  const NodeId slow = holder(shard, 0);
  for (NodeId peer = 0; peer < 8; ++peer) {
    if (peer != slow) relay().fabric.set_weather(slow, peer, {.delay = 25ms});
  }
  relay().run_for(3s);
  EXPECT_EQ(holder(shard, 0), slow);
  relay().run_for(7s);
  EXPECT_NE(holder(shard, 0), slow);
  EXPECT_EQ(relay().roster(shard).holders.at(0).cause, MoveCause::limping);
  relay().run_for(50s);
  EXPECT_NE(holder(shard, 0), slow);
  relay().fabric.clear_local_weather();
  relay().run_for(35s);
  EXPECT_NE(holder(shard, 0), slow);
  relay().run_for(12s);
  EXPECT_EQ(holder(shard, 0), slow);
  expect_exact();
}

TEST_F(Moves, NoCopyMovesWhenEveryNodeLimps) {
  start(cluster_of(8));
  relay().fabric.weather = {.delay = 1ms, .jitter = 25ms};
  relay().run_for(30s);
  for (const ShardSpec& shard : relay().shards()) EXPECT_EQ(relay().roster(shard.id).version, 0U);
}

TEST_F(Moves, ACopyGoesToNoRackThatHasAnother) {
  Cluster cluster = cluster_of(9);
  for (NodeId node = 0; node < 9; ++node) cluster.nodes[node].rack = std::to_string(node % 3);
  start(cluster);
  const ShardId shard = shard_of("adder");
  const NodeId lost = holder(shard, 1);
  const auto refusal = relay().ask(shard, protocol::MoveCopy{lost, (holder(shard, 0) + 3) % 9});
  EXPECT_THAT(std::get<protocol::Refused>(refusal.value()).reason, HasSubstr("shares a rack"));
  relay().lose_power(lost);
  relay().run_for(8s);
  EXPECT_NE(holder(shard, 1), lost);
  EXPECT_EQ(holder(shard, 1) % 3, lost % 3);
  expect_three_copies();
}

TEST_F(Moves, ADrainedNodeIsGivenNoCopyAndTheStatusSaysWhatIsMissing) {
  start(cluster_of(4));
  const ShardId shard = shard_of("adder");
  const NodeId spare = 0 + 1 + 2 + 3 - holder(shard, 0) - holder(shard, 1) - holder(shard, 2);
  relay().host(spare).post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
  relay().lose_power(holder(shard, 2));
  relay().run_for(8s);
  EXPECT_THAT(status(shard).moving, HasSubstr("no node offers to take it"));
  relay().host(spare).post_to_all([](shard::Worker& worker) { worker.set_drained(false); });
  relay().run_for(3s);
  EXPECT_EQ(holder(shard, 2), spare);
  EXPECT_EQ(status(shard).current_copies, 3U);
}

TEST_F(Moves, AnOfferIsVoidOnceAnotherLeaderHasMovedACopyToThatNode) {
  start(cluster_of(4));
  const ShardId shard = shard_of("adder");
  const NodeId first = holder(shard, 0);
  const NodeId second = holder(shard, 1);
  const NodeId spare = 0 + 1 + 2 + 3 - first - second - holder(shard, 2);
  relay().ask(shard, protocol::MoveCopy{second, spare});
  relay().run_for(600ms);
  relay().host(first).post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
  relay().run_for(100ms);
  ASSERT_EQ(relay().leader_of(shard), second);
  move(shard, 2, spare);
  relay().host(first).post_to_all([](shard::Worker& worker) { worker.set_drained(false); });
  relay().run_for(5s);
  ASSERT_EQ(relay().leader_of(shard), first);
  EXPECT_EQ(holder(shard, 1), second);
  expect_three_copies();
  expect_exact();
}

TEST_F(Moves, AReceiverThatWasAwayFindsASenderWhoseFormerHoldersAreAllGone) {
  Cluster cluster = cluster_of(20);
  cluster.repair_after = forever;
  start(cluster);
  const ShardId sender = shard_of("counter");
  const ShardSpec planned = relay().shards()[sender];
  const std::vector<NodeId> idle = idle_nodes();
  const ShardSpec& receiver = relay().shards()[shard_of("adder")];
  for (std::size_t place = 0; place < 3; ++place) move(receiver.id, place, idle[place]);
  for (std::size_t place = 0; place < 3; ++place) move(shard_of("recorder"), place, idle[3 + place]);
  for (std::size_t place = 0; place < 6; ++place) relay().lose_power(idle[place]);
  for (std::size_t place = 0; place < 3; ++place) move(sender, place, idle[6 + place]);
  for (const WorkerAddress copy : planned.copies) relay().lose_power(copy.node);
  for (std::size_t place = 0; place < 6; ++place) relay().start(idle[place]);
  relay().run_for(30s);
  EXPECT_THAT(status(receiver.id).unheard, testing::IsEmpty());
  expect_exact();
}

TEST_F(Moves, ARepairConcernsNoMoreNodesInALargeClusterThanInASmallOne) {
  const auto frames_of_a_repair = [this](std::uint32_t nodes) {
    start(cluster_of(nodes));
    std::size_t frames = 0;
    relay().wiretap = [&frames](ByteView frame) {
      frames += shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::placement ? 1 : 0;
    };
    relay().lose_power(holder(shard_of("adder"), 0));
    relay().run_for(10s);
    expect_three_copies();
    relay().wiretap = nullptr;
    return frames;
  };
  const std::size_t small = frames_of_a_repair(16);
  EXPECT_GT(small, 0U);
  EXPECT_LE(frames_of_a_repair(256), small * 3 / 2);
}

}  // namespace
}  // namespace tw::recovery
