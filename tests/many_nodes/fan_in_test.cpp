// No node is called by all the others, or calls them all.

#include "many_nodes/crowd.hpp"

namespace tw::recovery {
namespace {

TEST(PlannedStopOfMany, HasFewCoordinatorsHoweverLongItTakes) {
  for (const bool decider_is_lost : {false, true}) {
    Crowd crowd{counter_on_each(20), 20, 1};
    crowd.options.stop_at = Tag{1s};
    crowd.start_all();
    crowd.run_until(500ms);
    if (decider_is_lost) crowd.kill(crowd.homes_of(crowd.decider()).front());
    crowd.run_until(25s);
    EXPECT_EQ(crowd.coordinators().size(), decider_is_lost ? 3U : 4U);
  }
}

TEST(PlannedStopOfMany, IsSeenThroughByTheOnlyNodeThatWasGivenIt) {
  Crowd crowd{counter_on_each(20), 20, 1};
  crowd.options.stop_at = Tag{1s};
  crowd.start(19);
  crowd.options.stop_at.reset();
  crowd.start_all();
  crowd.run_until(25s);
  EXPECT_EQ(crowd.coordinators(), std::set<NodeId>{19});
}

/// One shard hears from twelve, and no two of them share a node.
class BulkHub : public testing::Test {
 protected:
  static constexpr std::uint32_t senders = 12;

  static Plan unpinned_plan() {
    Plan plan = sim::plan_text(fmt::format(R"(
federate.counter = {{ type = "Counter", count = {0}, pin = {{ start = 1, step = 3 }} }}
federate.adder = {{ type = "Adder", count = {0}, pin = 37, maxwait = "forever" }}
connect = [{{ from = "counter.count", to = "adder" }}]
)",
                                           senders),
                               catalog_of<Counter, Adder>(), 39, 3);
    for (ShardSpec& shard : plan.shards) shard.pinned = false;
    return plan;
  }

  explicit BulkHub(bool copies_move = false) {
    if (copies_move) crowd_.let_copies_move();
    crowd_.start_all();
    crowd_.run_until(4s);
  }

  Crowd crowd_{unpinned_plan()};
  std::vector<NodeId> hub_ = crowd_.homes_of(crowd_.find("adder[0]").shard);
  std::vector<NodeId> sender_ = crowd_.homes_of(crowd_.find("counter[7]").shard);
};

TEST_F(BulkHub, ItsNewLeaderCallsOneCopyOfEachSender) {
  crowd_.happenings.connections.clear();
  crowd_.kill(hub_[0]);
  crowd_.run_for(2s);
  // Besides, it has its shard's other copies and a relay.
  EXPECT_EQ(std::max(crowd_.peers_of(hub_[1]), crowd_.peers_of(hub_[2])), senders + 3);
}

TEST_F(BulkHub, ASendersNewLeaderCallsOneCopyOfIt) {
  crowd_.happenings.connections.clear();
  crowd_.kill(sender_[0]);
  crowd_.run_for(2s);
  EXPECT_LE(std::max(crowd_.peers_of(hub_[1]), crowd_.peers_of(hub_[2])), 2U);
}

class MovingHub : public BulkHub {
 protected:
  MovingHub() : BulkHub(true) {}
};

TEST_F(MovingHub, CallsNoMoreCopiesOfItsSendersOnceOneOfItsOwnHasMoved) {
  crowd_.happenings.connections.clear();
  crowd_.lose_power(hub_[1]);
  crowd_.run_for(5s);
  ASSERT_THAT(crowd_.holders_of(crowd_.find("adder[0]").shard), testing::Not(testing::Contains(hub_[1])));
  constexpr std::size_t spares = 5;
  EXPECT_LE(crowd_.peers_of(hub_[0]), senders + 3 + spares);
}

TEST_F(MovingHub, FindsASenderAgainAfterBothHaveLeftAllTheirHomes) {
  for (std::size_t copy = 0; copy < 3; ++copy) {
    crowd_.lose_power(hub_[copy]);
    crowd_.lose_power(sender_[copy]);
    crowd_.run_for(6s);
  }
  // So that nobody remembers where the other shard is.
  std::vector<NodeId> alive;
  for (NodeId node = 0; node < crowd_.plan().cluster.nodes.size(); ++node) {
    if (crowd_.host(node).running()) crowd_.kill(alive.emplace_back(node));
  }
  for (const NodeId node : alive) crowd_.start(node);
  crowd_.run_until(31s);
  ASSERT_TRUE(crowd_.stop_at({32s}));
  const audit::Findings findings = crowd_.verify(true);
  EXPECT_EQ(findings.violations.count, 0U);
  EXPECT_EQ(findings.messages_checked(), senders * 3201);
}

TEST(FirstStart, NoCopyMovesUntilJustBeforeTheFirstTag) {
  Crowd crowd{"federate.counter.type = 'Counter'", 5};
  crowd.let_copies_move();
  for (NodeId node = 0; node < 5; ++node) crowd.host(node).clock_offset = -10s;
  const std::vector<NodeId> homes = crowd.homes_of(0);
  crowd.start_all();
  crowd.run_until(1s);
  crowd.lose_power(homes[1]);
  crowd.run_until(8s);
  EXPECT_EQ(crowd.holders_of(0), homes);
  crowd.run_until(10s);
  EXPECT_NE(crowd.holders_of(0), homes);
}

TEST_F(BulkHub, TwoNewLeadersFindEachOther) {
  crowd_.lose_power(hub_[0]);
  crowd_.lose_power(sender_[0]);
  crowd_.run_until(6s);
  ASSERT_TRUE(crowd_.stop_at({7s}));
  const audit::Findings findings = crowd_.verify(true);
  EXPECT_EQ(findings.violations.count, 0U);
  EXPECT_EQ(findings.messages_checked(), senders * 701);
}

}  // namespace
}  // namespace tw::recovery
