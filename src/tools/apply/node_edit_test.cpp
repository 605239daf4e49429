#include "apply/node_edit.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "config/load.hpp"
#include "tagwarden/codec.hpp"

namespace tw::apply {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Each node leads the same number of shards, whose other copies are on its two neighbours.
class Ring : public testing::Test {
 protected:
  void plan(std::uint32_t nodes, std::uint32_t leads = 1, std::uint32_t racks = 0) {
    filed_ = config::local_cluster(nodes);
    for (NodeId node = 0; node < nodes; ++node) {
      filed_.nodes[node].threads = leads;
      if (racks > 0) filed_.nodes[node].rack = fmt::format("rack{}", node % racks);
      for (std::uint32_t worker = 1; worker <= leads; ++worker) {
        plan_.shards.push_back(
            {.id = static_cast<ShardId>(plan_.shards.size()),
             .realtime = true,
             .copies = {{node, worker}, {(node + 1) % nodes, worker}, {(node + nodes - 1) % nodes, worker}},
             .federates = {{.name = "guard"}}});
      }
    }
    plan_.cluster = filed_;
  }

  void add(const std::string& name, const std::string& rack = "") {
    filed_.nodes.push_back({.name = name, .threads = auto_threads, .rack = rack});
  }
  void remove(const std::string& name) { filed_.nodes.erase(filed_.nodes.begin() + filed_.find(name)); }

  [[nodiscard]] NodeEdit edit(const NodeEdit::Holders& holders = {}) const {
    return {plan_, list_, filed_, std::vector(plan_.shards.size(), 1000.0), holders};
  }

  NodeMap apply(const NodeEdit::Holders& holders = {}) {
    const NodeEdit made = edit(holders);
    EXPECT_THAT(made.obstacles(), IsEmpty());
    list_ = made.list();
    return NodeMap{with_nodes(plan_.cluster, list_), list_};
  }

  /// Of the first `copies` of each shard.
  [[nodiscard]] std::vector<int> counts(const NodeMap& map, std::size_t copies = 3) const {
    std::vector<int> each(map.cluster().nodes.size());
    for (const ShardSpec& shard : plan_.shards) {
      const std::vector<NodeId> homes = map.homes_of(shard.id, shard.copies).homes;
      for (std::size_t copy = 0; copy < copies; ++copy) ++each[homes[copy]];
    }
    return each;
  }

  Plan plan_;
  Cluster filed_;
  NodeList list_;
};

TEST_F(Ring, AnotherOrderOrAddressIsNoEdit) {
  plan(4);
  std::ranges::reverse(filed_.nodes);
  filed_.nodes[0].host = "elsewhere";
  EXPECT_THAT(edit().differences(), IsEmpty());
  EXPECT_EQ(apply().list().version, 0);
}

TEST_F(Ring, ANewNodeTakesNobodysOnlyLead) {
  plan(3);
  add("new");
  const NodeMap map = apply();
  EXPECT_THAT(counts(map, 1), ElementsAre(1, 1, 1, 0));
  EXPECT_EQ(counts(map).back(), 3);
}

TEST_F(Ring, ANewNodeGetsItsShareOfLeadsWhereNodesHaveSeveral) {
  plan(3, 4);
  add("new");
  const NodeMap map = apply();
  EXPECT_THAT(counts(map, 1), ElementsAre(3, 3, 3, 3));
  EXPECT_EQ(map.cluster().nodes.back().threads, 4);
}

TEST_F(Ring, ANewNodeTakesTheLeadOfOneThatIsRetiredLater) {
  plan(4);
  add("new");
  apply();
  remove("node1");
  const NodeMap map = apply();
  EXPECT_THAT(counts(map, 1), ElementsAre(1, 0, 1, 1, 1));
  EXPECT_EQ(counts(map)[1], 0);
}

TEST_F(Ring, CopiesNeverShareARack) {
  plan(6, 1, 3);
  add("new", "rack0");
  remove("node1");
  const NodeMap map = apply();
  for (const ShardSpec& shard : plan_.shards) {
    std::set<std::string> racks;
    for (const NodeId home : map.homes_of(shard.id, shard.copies).homes)
      racks.insert(map.cluster().nodes[home].rack);
    EXPECT_EQ(racks.size(), 3);
  }
  EXPECT_GT(counts(map).back(), 0);
  remove("node4");
  EXPECT_THAT(edit().obstacles(), ElementsAre(HasSubstr("too few nodes or racks")));
}

TEST_F(Ring, AnEditOfAThousandNodesIsNoLargerThanOneOfFifty) {
  const auto size_of_edit = [this](std::uint32_t nodes) {
    plan_ = {};
    plan(nodes);
    add("new");
    remove("node20");
    return to_bytes(edit().list()).size();
  };
  EXPECT_EQ(size_of_edit(1000), size_of_edit(50));
}

TEST_F(Ring, AShardIsLookedForWhereItWasUntilItIsSeenToHaveLeft) {
  plan(4);
  remove("node0");
  EXPECT_THAT(apply().homes_of(0, {}).former, ElementsAre(0));
  add("first");
  EXPECT_THAT(apply().homes_of(0, {}).former, ElementsAre(0));
  add("second");
  EXPECT_THAT(apply({{0, {0, 1, 3}}}).homes_of(0, {}).former, ElementsAre(0));
  add("third");
  EXPECT_THAT(apply({{0, {2, 1, 3}}}).homes_of(0, {}).former, IsEmpty());
}

TEST_F(Ring, WhatCannotBeLiveIsNamed) {
  plan(5);
  plan_.shards[2].pinned = true;
  remove("node0");
  apply();
  add("node0");
  remove("node2");
  filed_.hop *= 2;
  EXPECT_THAT(edit().obstacles(), ElementsAre(HasSubstr("hop"), HasSubstr("node0 is retired for good"),
                                              "node2 cannot be retired, since guard is pinned to it"));
}

}  // namespace
}  // namespace tw::apply
