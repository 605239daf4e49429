#include <gmock/gmock.h>

#include "config/load.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct RackedCounter : Federate {
  Timer tick{this, "tick", {.period = 50ms}};

  struct State {
    std::uint64_t ticks = 0;
  };
  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) { ++state.ticks; });
  }
};

/// Nine nodes, three in a row to each rack.
class Racks : public testing::Test {
 protected:
  static Plan plan_in_racks(const abi::Catalog& catalog) {
    Cluster racked = config::local_cluster(9);
    for (NodeId node = 0; node < racked.nodes.size(); ++node)
      racked.nodes[node].rack = std::to_string(node / 3);
    return config::prepare_text("federate.counter = { type = \"RackedCounter\", count = 9 }", catalog, racked)
        .plan;
  }

  static std::set<NodeId> racks_of(const std::vector<NodeId>& nodes) {
    std::set<NodeId> racks;
    for (const NodeId node : nodes) racks.insert(node / 3);
    return racks;
  }

  abi::Catalog catalog = catalog_of<RackedCounter>();
  sim::Cluster cluster{plan_in_racks(catalog), catalog};
};

TEST_F(Racks, CopiesShareNoneInThePlanOrAfterAMove) {
  for (NodeId node = 0; node < 9; ++node) cluster.host(node).takes_copies = true;
  cluster.start_all();
  cluster.run_for(2s);
  const NodeId lost = cluster.plan().shards[0].copies[0].node;
  cluster.lose_power(lost);
  cluster.run_for(20s);
  for (const ShardSpec& shard : cluster.plan().shards) {
    std::vector<NodeId> planned;
    planned.reserve(shard.copies.size());
    for (const WorkerAddress copy : shard.copies) planned.push_back(copy.node);
    EXPECT_EQ(racks_of(planned).size(), 3);
    const auto status = std::get<protocol::ShardStatus>(cluster.ask(shard.id, protocol::GetStatus{}).value());
    EXPECT_EQ(status.current_copies, 3);
    if (std::ranges::count(planned, lost) > 0) {
      EXPECT_EQ(racks_of(status.holders).size(), 3);
    }
  }
}

}  // namespace
}  // namespace tw::recovery
