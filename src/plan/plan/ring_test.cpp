#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Each federate makes about 2,000 events a second.
struct Tickers : Sketch {
  explicit Tickers(std::uint32_t count) {
    add("ticker", ticker, count);
    for (FederateDecl& federate : federates) {
      federate.timers[0].period = 1ms;
      federate.deadline = 40ms;
    }
  }
};

Cluster roomy_cluster(std::uint32_t nodes, std::uint32_t racks = 0) {
  Cluster cluster = Sketch::cluster_of(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    cluster.nodes[node].threads = auto_threads;
    if (racks > 0) cluster.nodes[node].rack = fmt::format("rack{}", node * racks / nodes);
  }
  return cluster;
}

std::set<NodeId> leaders_of(const Plan& plan) {
  std::set<NodeId> leaders;
  for (const ShardSpec& shard : plan.shards) leaders.insert(shard.copies.front().node);
  return leaders;
}

void expect_that_no_follower_leads(const Plan& plan, std::size_t most_leaders_followed) {
  const std::set<NodeId> leaders = leaders_of(plan);
  std::map<NodeId, std::set<NodeId>> followed;
  for (const ShardSpec& shard : plan.shards) {
    for (const WorkerAddress copy : std::span{shard.copies}.subspan(1)) {
      EXPECT_FALSE(leaders.contains(copy.node));
      followed[copy.node].insert(shard.copies.front().node);
    }
  }
  for (const auto& [node, its] : followed) EXPECT_LE(its.size(), most_leaders_followed);
}

TEST(Leaders, AreAsFewAsTheLoadNeeds) {
  const auto count = [](std::uint32_t tickers, std::uint32_t nodes) {
    return leaders_of(Tickers{tickers}.plan(roomy_cluster(nodes))).size();
  };
  EXPECT_EQ(count(30, 100), 3);
  EXPECT_EQ(count(2900, 100), 33);
  EXPECT_EQ(count(2900, 1000), 39);
  EXPECT_EQ(count(2900, 8), 4);
  EXPECT_EQ(count(3400, 8), 8);
  EXPECT_EQ(leaders_of(Tickers{2900}.plan(8)).size(), 8) << "an only thread keeps room for a takeover";
}

TEST(Leaders, HaveFollowersThatLeadNothing) {
  expect_that_no_follower_leads(Tickers{2900}.plan(roomy_cluster(99)), 1);
  expect_that_no_follower_leads(Tickers{2900}.plan(roomy_cluster(8)), 2);
}

TEST(Leaders, AreSpreadOverTheRacks) {
  const Cluster cluster = roomy_cluster(27, 3);
  const Plan plan = Tickers{1000}.plan(cluster);
  std::map<std::string, int> by_rack;
  for (const NodeId node : leaders_of(plan)) ++by_rack[cluster.nodes[node].rack];
  EXPECT_THAT(by_rack, testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, 3))));
  expect_that_no_follower_leads(plan, 2);
  for (const ShardSpec& shard : plan.shards) {
    std::set<std::string> racks;
    for (const WorkerAddress copy : shard.copies) racks.insert(cluster.nodes[copy.node].rack);
    EXPECT_EQ(racks.size(), 3);
  }
}

TEST(Leaders, IncludeThoseWithPins) {
  Tickers tickers{30};
  tickers.federates[0].pin = 5;
  tickers.federates[1].pin = 10;
  EXPECT_THAT(leaders_of(tickers.plan(12)), ElementsAre(0, 5, 10));
}

TEST(Leaders, AreEnoughToKeepFederatesApart) {
  Tickers group{30};
  group.apart.push_back({{0, 1, 2, 3, 4, 5, 6}});
  Tickers pairs{30};
  for (FederateId one = 0; one < 7; ++one) {
    for (FederateId other = 0; other < one; ++other) pairs.apart.push_back({{other, one}});
  }
  for (const Plan& plan : {group.plan(20), pairs.plan(20)}) {
    std::set<NodeId> nodes;
    for (FederateId id = 0; id < 7; ++id) nodes.insert(node_of(plan, id));
    EXPECT_EQ(nodes.size(), 7);
  }
}

TEST(Leaders, ThatAreBusyLeaveTheirBulkWorkToOne) {
  Tickers tickers{2000};
  const FederateId tally = tickers.add("tally", Sketch::relay, 40);
  for (FederateId id = 0; id < 40; ++id) tickers.connect(50 * id, tally + id);
  const Plan plan = tickers.plan(4);
  EXPECT_EQ(std::ranges::count(plan.shards, true, &ShardSpec::realtime), 4);
  EXPECT_EQ(std::ranges::count(plan.shards, false, &ShardSpec::realtime), 1);
}

}  // namespace
}  // namespace tw::plan
