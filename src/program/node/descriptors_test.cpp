#include "node/descriptors.hpp"

#include <gtest/gtest.h>

#include "client/crowd_fixture.hpp"
#include "client/stop.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

Cluster cluster_with(NodeId nodes) {
  Cluster cluster;
  for (NodeId node = 0; node < nodes; ++node) cluster.nodes.push_back({"node" + std::to_string(node)});
  return cluster;
}

/// Each node leads one shard, which the next two follow. The first shard decides stops.
std::size_t descriptors_in_ring(NodeId nodes, NodeId self) {
  const auto copies_of = [](ShardId shard) {
    return std::vector<WorkerAddress>{{shard, 1}, {shard + 1, 1}, {shard + 2, 1}};
  };
  std::vector<ShardSpec> shards;
  for (ShardId shard = self - 2; shard <= self; ++shard)
    shards.push_back({.id = shard, .copies = copies_of(shard)});
  return own_descriptors(NodeMap{cluster_with(nodes)}, self, shards, {.copies = copies_of(0)});
}

TEST(Descriptors, ANodeOfAThousandFitsTheLimitInTheManual) {
  for (const NodeId self : {2, 500})
    EXPECT_NO_THROW(net::CallerLimits::within(3'500, descriptors_in_ring(1000, self))) << self;
}

TEST(Descriptors, AFurtherNodeCostsOneForEachOfItsWorkersEvenAtTheDecider) {
  for (const NodeId self : {2, 400})
    EXPECT_EQ(descriptors_in_ring(1000, self) - descriptors_in_ring(500, self), 2 * 500) << self;
}

TEST(Descriptors, AStopOfAThousandNodesStaysWithinThoseKeptForIt) {
  client::Crowd crowd{1000, 50};
  crowd.slow_down_calls(1ms);
  EXPECT_TRUE(client::stop_federation({crowd.address()}, {.timeout = 60s}).complete());
  crowd.halt();
  EXPECT_GE(crowd.most_calls(), 1000);
  EXPECT_LE(crowd.most_calls(), descriptors_for_own_calls(cluster_with(1000), false));
}

TEST(Descriptors, AStopOfAThousandSilentShardsStaysWithinThoseKeptForIt) {
  client::Crowd crowd{1000, 50};
  crowd.slow_down_calls(1us);
  crowd.freeze_shards([] {});
  EXPECT_FALSE(client::stop_federation({crowd.address()}, {.at_once = true, .timeout = 3s}).complete());
  crowd.halt();
  EXPECT_LE(crowd.most_calls(), descriptors_for_own_calls(cluster_with(1000), false));
}

}  // namespace
}  // namespace tw::node
