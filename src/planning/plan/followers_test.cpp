#include "plan/followers.hpp"

#include <gmock/gmock.h>

#include <set>

#include "plan/fixtures/sketch.hpp"

namespace tw::plan {
namespace {

using testing::HasSubstr;

/// A node for each letter, which names its rack or its site.
Cluster spread_over(std::string_view places, std::string NodeSpec::*key = &NodeSpec::rack) {
  Cluster cluster = Sketch::cluster_of(static_cast<std::uint32_t>(places.size()));
  for (std::size_t node = 0; node < places.size(); ++node) cluster.nodes[node].*key = places.substr(node, 1);
  return cluster;
}

Sketch one_on_each(std::size_t nodes) {
  Sketch sketch;
  for (NodeId node = 0; node < nodes; ++node)
    sketch.federates[sketch.add(fmt::format("source{}", node), Sketch::ticker)].pin = node;
  return sketch;
}

TEST(Followers, AreTheNeighboursWhereNothingForbidsIt) {
  for (const Cluster& cluster : {Sketch::cluster_of(6), spread_over("abcabc")}) {
    const std::vector<Followers> all = choose_followers(cluster);
    for (NodeId node = 0; node < 6; ++node) {
      EXPECT_EQ(all[node].after, (node + 1) % 6);
      EXPECT_EQ(all[node].before, (node + 5) % 6);
    }
  }
}

TEST(Followers, NeverShareARackOrASiteAndShareTheLoad) {
  for (const auto key : {&NodeSpec::rack, &NodeSpec::site}) {
    for (const std::string_view places : {"aaaabbbbcccc", "aabbccdd", "abca", "aaabbbcc"}) {
      std::vector<int> held(places.size());
      for (const ShardSpec& shard : one_on_each(places.size()).plan(spread_over(places, key)).shards) {
        std::set<char> used;
        for (const WorkerAddress copy : shard.copies) {
          used.insert(places[copy.node]);
          ++held[copy.node];
        }
        EXPECT_EQ(used.size(), 3) << places;
      }
      EXPECT_LE(std::ranges::max(held), places == "aaaabbbbcccc" ? 3 : 4) << places;
    }
  }
}

TEST(Followers, TooFewRacksAreRefusedUnlessThereAreFewerCopies) {
  Cluster cluster = spread_over("aabb");
  const Outcome refused = make_plan(one_on_each(4), cluster);
  ASSERT_FALSE(refused.plan);
  EXPECT_THAT(refused.problems.front().text, HasSubstr("3 copies, but the cluster has only 2 racks"));
  cluster.copies = 2;
  for (const ShardSpec& shard : one_on_each(4).plan(cluster).shards)
    EXPECT_NE(shard.copies.at(0).node / 2, shard.copies.at(1).node / 2);
}

TEST(Followers, RacksOfOneSiteAreNotApart) {
  Cluster cluster = spread_over("abc");
  for (NodeSpec& node : cluster.nodes) node.site = "north";
  EXPECT_EQ(room_for_copies(cluster), 1);
}

}  // namespace
}  // namespace tw::plan
