// No node is called by all the others, or calls them all.

#include "recovery/relay.hpp"
#include "shard/names/claimant.hpp"

namespace tw::recovery {
namespace {

class Crowd : public sim::Cluster {
 public:
  Crowd(const std::string& file, NodeId nodes, std::uint32_t copies = 3)
      : Crowd(sim::plan_text(file, catalog_of<Counter, Adder>(), nodes, copies)) {}
  explicit Crowd(Plan plan) : sim::Cluster(std::move(plan), catalog_of<Counter, Adder>()) {}

  /// Since `happenings.connections` was last cleared.
  [[nodiscard]] std::size_t peers_of(NodeId node) const {
    std::set<NodeId> peers;
    for (const auto& [one, other] : happenings.connections) {
      if (one.node == node) peers.insert(other.node);
      if (other.node == node) peers.insert(one.node);
    }
    return peers.size();
  }

  [[nodiscard]] std::size_t most_peers() const {
    std::size_t most = 0;
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) most = std::max(most, peers_of(node));
    return most;
  }

  [[nodiscard]] std::vector<NodeId> homes_of(ShardId shard) const {
    return nodes().homes_of(shard, plan().shards[shard].copies).homes;
  }

  [[nodiscard]] std::set<NodeId> coordinators() const {
    std::set<NodeId> all;
    for (const sim::Happenings::Entry& entry : happenings.unattended_stops) all.insert(entry.node);
    return all;
  }

  /// After the next start, no shard's timers tick until the decider has answered it.
  void stop_and_exit() {
    ASSERT_TRUE(stop_at({now() + 4s}, 30s));
    ASSERT_TRUE(conclude_stop());
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) kill(node);
    run_for(1s);
  }

  /// Of those that have a leader.
  std::size_t count_running_shards() {
    return std::ranges::count_if(plan().shards, [this](const ShardSpec& shard) {
      return leader_of(shard.id) &&
             !std::get<protocol::ShardStatus>(ask(shard.id, protocol::GetStatus{.brief = true}).value()).stop;
    });
  }
};

std::string counter_on_each(NodeId nodes) {
  return fmt::format(R"(
[federate.counter]
type = "Counter"
count = {}
timers.tick.period = "200ms"
pin = {{ start = 0, step = 1 }}
)",
                     nodes);
}

/// The roots, its own children, and its neighbours.
constexpr std::size_t few_peers = 16 + 8 + 4;

TEST(RelayTree, CarriesTheEndOfAStopToEveryShardOverFewConnections) {
  constexpr NodeId nodes = 160;  // The last are two relays away.
  Crowd crowd{counter_on_each(nodes), nodes};
  crowd.start_all();
  crowd.run_for(3s);
  crowd.stop_and_exit();
  crowd.start_all();
  crowd.run_for(3s);
  EXPECT_EQ(crowd.count_running_shards(), nodes);
  EXPECT_LE(crowd.most_peers(), few_peers);
}

TEST(RelayTree, GoesRoundSilentRelaysAndReturnsToThem) {
  constexpr NodeId nodes = 24;
  for (const std::set<NodeId>& dead : {std::set<NodeId>{0}, {0, 5}, {0, 5, 10, 15}}) {
    // Those with one copy do not decide.
    Crowd crowd{counter_on_each(nodes) + "copies = 1\n[federate.decider]\ntype = 'Counter'\npin = 2", nodes};
    ASSERT_EQ(crowd.homes_of(crowd.decider()).front(), 2U);
    crowd.start_all();
    crowd.run_for(1s);
    crowd.stop_and_exit();
    for (NodeId node = 0; node < nodes; ++node) {
      if (!dead.contains(node)) crowd.start(node);
    }
    crowd.run_for(3s);
    EXPECT_EQ(crowd.count_running_shards(), nodes + 1 - dead.size());
    const auto last_has_called_decider = [&] {
      return std::ranges::any_of(crowd.happenings.connections, [](const auto& ends) {
        return ends.first.node == 2 && ends.second.node == nodes - 1;
      });
    };
    EXPECT_EQ(last_has_called_decider(), dead.size() == 4);

    crowd.start_all();
    crowd.run_for(3s);
    crowd.happenings.connections.clear();
    crowd.run_for(3s);
    EXPECT_FALSE(last_has_called_decider());
    EXPECT_EQ(crowd.peers_of(nodes - 1), 1U);
  }
}

TEST(RelayTree, CarriesClaimsAndStaysInUseWhileTheDeciderIsDown) {
  constexpr NodeId nodes = 48;
  std::deque<shard::Claimant> claimants;
  Crowd crowd{counter_on_each(nodes) + "copies = 1\n[federate.decider]\ntype = 'Counter'\npin = 30", nodes};
  const std::vector<NodeId> late = crowd.homes_of(crowd.decider());
  const auto start = [&](NodeId node) {
    crowd.options.claimant = &claimants.emplace_back(shard::Claims{});
    claimants.back().claim(NameTable{crowd.plan()}, {{"Counter", {{"count", " value 7", "seven"}}}});
    crowd.start(node);
  };
  for (NodeId node = 0; node < nodes; ++node) {
    if (std::ranges::count(late, node) == 0) start(node);
  }
  crowd.run_for(7s);
  EXPECT_TRUE(std::ranges::none_of(claimants, &shard::Claimant::may_run_all));
  std::ranges::for_each(late, start);
  crowd.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(claimants, &shard::Claimant::may_run_all));
  EXPECT_LE(crowd.most_peers(), few_peers);
}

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

  BulkHub() {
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
