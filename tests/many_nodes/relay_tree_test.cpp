#include "apply/node_edit.hpp"
#include "many_nodes/crowd.hpp"
#include "order/settings.hpp"

namespace tw::recovery {
namespace {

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

TEST(RelayTree, StaysInUseWhileTheDeciderIsDown) {
  constexpr NodeId nodes = 48;
  Crowd crowd{counter_on_each(nodes) + "copies = 1\n[federate.decider]\ntype = 'Counter'\npin = 30", nodes};
  const std::vector<NodeId> late = crowd.homes_of(crowd.decider());
  crowd.start_all();
  crowd.run_for(3s);
  crowd.stop_and_exit();
  for (NodeId node = 0; node < nodes; ++node) {
    if (std::ranges::count(late, node) == 0) crowd.start(node);
  }
  crowd.run_for(7s);
  EXPECT_EQ(crowd.count_running_shards(), 0U);
  for (const NodeId node : late) crowd.start(node);
  crowd.run_for(3s);
  EXPECT_EQ(crowd.count_running_shards(), nodes + 1);
  EXPECT_LE(crowd.most_peers(), few_peers);
}

TEST(RelayTree, FindsADeciderThatHasLeftAllItsHomes) {
  constexpr NodeId nodes = 48;
  Crowd crowd{counter_on_each(nodes) + "copies = 1\n[federate.decider]\ntype = 'Counter'", nodes};
  const std::vector<NodeId> homes = crowd.homes_of(crowd.decider());
  crowd.let_copies_move();
  crowd.start_all();
  crowd.run_for(1s);
  for (const NodeId home : homes) {
    crowd.lose_power(home);
    crowd.run_for(4s);
  }
  ASSERT_THAT(crowd.holders_of(crowd.decider()), testing::Each(testing::Not(testing::AnyOfArray(homes))));

  // It has forgotten the moves, and needs the decider for the next version of the settings.
  constexpr NodeId asker = 40;
  const ShardId own = crowd.find(fmt::format("counter[{}]", asker)).shard;
  crowd.kill(asker);
  const auto opened = crowd.ask(crowd.decider(), protocol::ProposeSettings{1, 0, 1s}).value();
  const history::Edition edition{1, 1, {}, order::shared_settings_of(crowd.plan())};
  crowd.ask(crowd.decider(),
            protocol::DecideSettings{std::get<protocol::Proposed>(opened).proposal, edition});
  crowd.start(asker);
  crowd.run_for(500ms);
  crowd.ask(own, protocol::GetSettings{1});
  crowd.run_for(3500ms);
  crowd.happenings.connections.clear();
  crowd.run_for(4s);
  EXPECT_EQ(std::get<protocol::SettingsInForce>(crowd.ask(own, protocol::GetSettings{}).value()).version, 1U);
  EXPECT_EQ(crowd.peers_of(asker), 1U);
  crowd.kill(asker);
}

TEST(RelayTree, GoesRoundRelaysThatDieOnEachLevelWhileInUse) {
  constexpr NodeId nodes = 152;
  Crowd crowd{counter_on_each(nodes) + "copies = 1\n[federate.decider]\ntype = 'Counter'\npin = 60", nodes};
  const std::vector<NodeId> late = crowd.homes_of(crowd.decider());
  crowd.start_all();
  crowd.run_for(1s);
  crowd.stop_and_exit();
  for (NodeId node = 0; node < nodes; ++node) {
    if (std::ranges::count(late, node) == 0) crowd.start(node);
  }
  crowd.run_for(1s);
  ASSERT_EQ(crowd.count_running_shards(), 0U);
  crowd.lose_power(16);
  crowd.lose_power(0);
  for (const NodeId node : late) crowd.start(node);
  crowd.run_for(3s);
  EXPECT_EQ(crowd.count_running_shards(), nodes + 1 - 2);
  EXPECT_LE(crowd.most_peers(), few_peers);
}

TEST(RelayTree, CallsNoRetiredRelay) {
  constexpr NodeId nodes = 24;
  Crowd crowd{"federate.decider.type = 'Counter'\nfederate.far = { type = 'Counter', pin = 20, copies = 1 }",
              nodes};
  crowd.let_copies_move();
  crowd.start_all();
  crowd.run_for(2s);
  Cluster filed = crowd.plan().cluster;
  filed.nodes.erase(filed.nodes.begin());
  const apply::NodeEdit edit{crowd.plan(), {}, filed, std::vector(crowd.plan().shards.size(), 1.0)};
  ASSERT_THAT(edit.obstacles(), testing::IsEmpty());
  crowd.ask(crowd.decider(), protocol::EditNodes{edit.list()});
  crowd.run_for(5s);
  crowd.lose_power(0);
  crowd.happenings.connections.clear();
  crowd.run_for(5s);
  std::set<NodeId> called;
  for (const auto& [one, other] : crowd.happenings.connections) {
    if (other.node == 20) called.insert(one.node);
  }
  EXPECT_EQ(called, std::set<NodeId>{5});
}

}  // namespace
}  // namespace tw::recovery
