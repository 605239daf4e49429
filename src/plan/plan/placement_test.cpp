#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "model/stop_plan.hpp"
#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"
#include "plan/summary.hpp"
#include "tagwarden/codec.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

/// Machines of three federates in zones: a sensor, kept apart from its fusion, and a guard. The first zone
/// has `hot` machines and the others five.
struct Zones : Sketch {
  Zones(std::uint32_t machines, std::uint32_t hot) {
    const FederateId sensor = add("sensor", ticker, machines);
    const FederateId fusion = add("fusion", ticker, machines);
    const FederateId guard = add("guard", ticker, machines);
    first_zone = add("zone", ticker, 1 + (machines - hot) / 5);
    add_budget("avoid", 40ms, {});
    for (std::uint32_t machine = 0; machine < machines; ++machine) {
      const FederateId zone = first_zone + (machine < hot ? 0 : 1 + (machine - hot) / 5);
      federates[sensor + machine].timers[0] = {.offset = machine % 4 * 10ms, .period = 40ms};
      connect_apart(sensor + machine, fusion + machine);
      connect(fusion + machine, guard + machine);
      connect(fusion + machine, zone);
      connect(zone, guard + machine);
      budgets[0].federates.push_back(guard + machine);
    }
  }
  FederateId first_zone = 0;
};

/// Follows each input back through channels and links, and expects the connection that it stands for.
void expect_wired_as_declared(const Federation& federation, const Plan& plan) {
  std::vector<std::vector<Connection>> incoming(federation.federates.size());
  for (const Connection& wire : federation.connections) incoming[wire.to].push_back(wire);
  for (FederateId id = 0; id < incoming.size(); ++id) {
    std::ranges::stable_sort(incoming[id], {}, &Connection::from);
    const ShardSpec& shard = shard_of(plan, id);
    const FederateSpec& spec = spec_of(plan, id);
    ASSERT_EQ(spec.id, id);
    ASSERT_EQ(spec.inputs.size(), incoming[id].size());
    for (std::uint32_t input = 0; input < spec.inputs.size(); ++input) {
      const Connection& wire = incoming[id][input];
      Channel channel = spec.inputs[input].channel;
      const ShardSpec& sender = shard_of(plan, wire.from);
      if (sender.id != shard.id) {
        const auto in = std::ranges::find(shard.inbound, sender.id, &InboundLinkSpec::from);
        const auto out = std::ranges::find(sender.outbound, shard.id, &OutboundLinkSpec::to);
        ASSERT_TRUE(in != shard.inbound.end() && out != sender.outbound.end());
        channel = out->channels.at(channel - in->first_channel);
      }
      EXPECT_EQ(channel, spec_of(plan, wire.from).outputs[wire.output].first_channel + wire.output_slot);
      EXPECT_EQ(shard.channel_name(spec.inputs[input].channel), sender.channel_name(channel));
      EXPECT_EQ(spec.inputs[input].slot, input);
      EXPECT_TRUE(!wire.delay.is_zero() || spec_of(plan, wire.from).rank < spec.rank);
    }
  }
}

TEST(Placement, RandomFederationsKeepEveryRule) {
  for (std::uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    const auto below = [&](std::uint32_t count) { return static_cast<std::uint32_t>(random() % count); };
    const std::uint32_t nodes = 1 + below(24);
    const std::uint32_t count = 1 + below(100);
    Sketch sketch;
    sketch.add("f", seed % 2 == 0 ? Sketch::ticker : Sketch::relay, count);
    for (auto& federate : sketch.federates) {
      if (seed % 3 == 0 && below(4) == 0) federate.pin = below(nodes);
      federate.copies = below(4);
      federate.cost = 1us * (below(8) == 0 ? below(5000) : 0);
      federate.deadline = below(10) == 0 ? 10ms : forever;
    }
    for (std::uint32_t wire = below(2 * count); wire > 0; --wire) {
      const FederateId from = below(count);
      const FederateId to = below(count);
      sketch.connect(from, to, {.microstep = from >= to});
    }
    testing::internal::CaptureStdout();
    const Plan plan = sketch.plan(nodes);
    EXPECT_EQ(testing::internal::GetCapturedStdout(), "");
    EXPECT_EQ(to_bytes(plan), to_bytes(sketch.plan(nodes)));
    expect_wired_as_declared(sketch, plan);

    for (FederateId id = 0; id < count; ++id) {
      const auto& federate = sketch.federates[id];
      const ShardSpec& shard = shard_of(plan, id);
      std::set<NodeId> holders;
      for (const WorkerAddress copy : shard.copies) holders.insert(copy.node);
      EXPECT_EQ(holders.size(), shard.copies.size());
      EXPECT_EQ(holders.size(), std::min(nodes, federate.copies == 0 ? 3 : federate.copies));
      EXPECT_EQ(shard.pinned, federate.pin != none);
      EXPECT_TRUE(!shard.pinned || node_of(plan, id) == federate.pin);
      EXPECT_EQ(shard.realtime, shard.copies.front().worker != 0);
    }
  }
}

TEST(Placement, ZonesAreBalancedApartAndHaveFewPeers) {
  const Zones zones{1000, 50};
  for (const std::uint32_t nodes : {2, 3, 8, 16}) {
    const Plan plan = zones.plan(nodes);
    for (const Grouping& pair : zones.apart)
      ASSERT_NE(node_of(plan, pair.federates[0]), node_of(plan, pair.federates[1]));
    Summary summary = summarize(zones, plan);
    std::erase_if(summary.nodes, [](const Summary::Node& node) { return node.federates == 0; });
    ASSERT_GE(summary.nodes.size(), std::min(nodes, 3U));
    double total = 0;
    for (const Summary::Node& node : summary.nodes) total += node.load;
    for (const Summary::Node& node : summary.nodes) {
      EXPECT_NEAR(node.load * static_cast<double>(summary.nodes.size()) / total, 1, 0.1);
      EXPECT_LE(node.peers, 6);
    }
  }
}

TEST(Placement, HotZoneIsPacked) {
  const Zones zones{1000, 200};
  const Plan plan = zones.plan(300);
  EXPECT_LE(shard_of(plan, zones.first_zone).outbound.size(), 15);  // An even load would need 60.
}

/// Zones in which one machine in ten also follows one anywhere else, beside some slow planners.
struct Entangled : Zones {
  explicit Entangled(std::uint32_t machines) : Zones(machines, 200) {
    std::mt19937 random{1};
    for (std::uint32_t machine = 0; machine < machines; machine += 10)
      connect(machines + static_cast<FederateId>(random() % machines), 2 * machines + machine);
    const FederateId planner = add("planner", ticker, machines);
    for (FederateId id = planner; id < planner + machines; ++id) federates[id].timers[0].period = 1s;
  }
};

TEST(Placement, MoreNodesAddNoPacketsToTheBusiest) {
  const Entangled zones{1000};
  const auto most_packets = [&](std::uint32_t nodes) {
    return std::ranges::max(summarize(zones, zones.plan(nodes)).nodes, {}, &Summary::Node::packets).packets;
  };
  const double on_few = most_packets(30);
  for (const std::uint32_t nodes : {100, 300, 1000}) EXPECT_LE(most_packets(nodes), 1.1 * on_few) << nodes;
}

TEST(Placement, SmallZonesStayWholeOnManyNodes) {
  const Entangled zones{1000};
  for (const std::uint32_t nodes : {30, 1000}) {
    const Plan plan = zones.plan(nodes);
    for (std::uint32_t machine = 200; machine < 1000; ++machine) {
      const NodeId home = node_of(plan, zones.first_zone + 1 + (machine - 200) / 5);
      ASSERT_EQ(node_of(plan, 1000 + machine), home);
      ASSERT_EQ(node_of(plan, 2000 + machine), home);
    }
  }
}

TEST(Placement, HeavyWorkIsSpreadEvenlyThoughThatCostsLinks) {
  Sketch sketch;
  const FederateId hub = sketch.add("hub", Sketch::ticker);
  const FederateId worker = sketch.add("worker", Sketch::relay, 640);
  for (FederateId id = worker; id < worker + 640; ++id) {
    sketch.federates[id].cost = 100us;
    sketch.connect(hub, id);
  }
  for (const Summary::Node& node : summarize(sketch, sketch.plan(16)).nodes)
    EXPECT_NEAR(static_cast<double>(node.federates), 40, 6);
}

TEST(Placement, ALinkCostsItsTicksHoweverManyMessagesItCarries) {
  const auto packets = [](std::uint32_t pairs, Duration period) {
    Sketch sketch;
    const FederateId sender = sketch.add("sender", Sketch::ticker, pairs);
    const FederateId receiver = sketch.add("receiver", Sketch::relay, pairs);
    for (std::uint32_t pair = 0; pair < pairs; ++pair) {
      sketch.federates[sender + pair].timers[0].period = period;
      sketch.federates[sender + pair].pin = 0;
      sketch.federates[receiver + pair].pin = 1;
      sketch.connect(sender + pair, receiver + pair);
    }
    for (auto& federate : sketch.federates) federate.copies = 1;
    return summarize(sketch, sketch.plan(2)).nodes[1].packets;
  };
  EXPECT_EQ(packets(50, 10ms), packets(1, 10ms));
  EXPECT_NEAR(packets(1, 5ms) - packets(1, 10ms), 100, 1);
}

TEST(Placement, OutputsWithTheSamePhaseStandSideBySideOnALink) {
  const Zones zones{100, 50};
  const Plan plan = zones.plan(2);
  std::vector<Duration> offsets;
  for (const ImportSpec& import : plan.shards.at(0).inbound.at(0).imports) {
    if (import.name.starts_with("sensor")) offsets.push_back(zones.federates[import.sender].timers[0].offset);
  }
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  EXPECT_THAT(offsets, ElementsAre(0ms, 10ms, 20ms, 30ms));
}

TEST(Placement, ThreadsEachGetAShard) {
  Cluster cluster = Sketch::cluster_of(2);
  cluster.nodes[0].threads = 3;
  std::vector<std::vector<WorkerAddress>> copies;
  for (const ShardSpec& shard : Zones{100, 5}.plan(cluster).shards) copies.push_back(shard.copies);
  using Copies = std::vector<WorkerAddress>;
  EXPECT_THAT(copies, ElementsAre(Copies{{0, 1}, {1, 1}}, Copies{{0, 2}, {1, 1}}, Copies{{0, 3}, {1, 1}},
                                  Copies{{1, 1}, {0, 1}}));
}

TEST(Placement, DeadlinesSlowWorkAndBulkGetSeparateShardsThatFailOverBothWays) {
  Sketch sketch;
  const FederateId sensor = sketch.add("sensor", Sketch::ticker);
  const FederateId brake = sketch.add("brake", Sketch::relay);
  const FederateId scheduler = sketch.add("scheduler", Sketch::relay);
  const FederateId billing = sketch.add("billing", Sketch::relay);
  for (const FederateId to : {brake, scheduler, billing}) sketch.connect(sensor, to);
  sketch.connect(scheduler, brake, {.after = 200ms});
  sketch.federates[scheduler].cost = 50ms;
  sketch.add_budget("avoid", 40ms, {brake});
  sketch.together.push_back({{sensor, brake, scheduler, billing}});
  const Plan plan = sketch.plan(5);
  ASSERT_EQ(plan.shards.size(), 3);
  EXPECT_EQ(plan.placements[sensor].shard, plan.placements[brake].shard);
  EXPECT_TRUE(shard_of(plan, brake).realtime);
  for (const FederateId id : {scheduler, billing})
    EXPECT_EQ(shard_of(plan, id).copies.front(), (WorkerAddress{node_of(plan, brake), 0}));
  EXPECT_NE(shard_of(plan, brake).copies[1].node, shard_of(plan, scheduler).copies[1].node);
}

TEST(Placement, FloatingFederatesFollowTheirPinnedNeighbours) {
  Sketch sketch;
  const FederateId sensor = sketch.add("sensor", Sketch::ticker, 40);
  const FederateId filter = sketch.add("filter", Sketch::relay, 40);
  for (std::uint32_t index = 0; index < 40; ++index) {
    sketch.federates[sensor + index].pin = index * 3 % 4;
    sketch.connect(sensor + index, filter + index);
  }
  const Plan plan = sketch.plan(4);
  for (std::uint32_t index = 0; index < 40; ++index) EXPECT_EQ(node_of(plan, filter + index), index * 3 % 4);
}

TEST(Placement, TheShardThatEveryNodeCallsIsNotBesideTheLargestZone) {
  const Zones zones{1000, 200};
  const Plan plan = zones.plan(24);
  for (const WorkerAddress copy : plan_stops(plan).copies)
    EXPECT_NE(copy.node, node_of(plan, zones.first_zone));
}

TEST(Placement, LargeApartGroupIsSpreadEvenly) {
  Sketch sketch;
  sketch.add("replica", Sketch::ticker, 9);
  sketch.federates[0].cost = 5ms;
  sketch.apart.push_back({{0, 1, 2, 3, 4, 5, 6, 7, 8}});
  for (const Summary::Node& node : summarize(sketch, sketch.plan(3)).nodes) EXPECT_EQ(node.federates, 3);
}

TEST(Placement, AThirdSiteHoldsEachShardsLastCopyAndLeadsNothing) {
  Cluster cluster = Sketch::cluster_of(5);
  cluster.nodes[0].leads = false;
  cluster.nodes[1].rack = cluster.nodes[2].rack = "north";
  cluster.nodes[3].rack = cluster.nodes[4].rack = "south";
  Zones zones{100, 5};
  zones.federates[zones.add("display", Sketch::ticker)].pin = 4;
  const Plan plan = zones.plan(cluster);
  EXPECT_EQ(node_of(plan, zones.federates.size() - 1), 4);
  for (const ShardSpec& shard : plan.shards) {
    EXPECT_EQ(shard.copies.at(2).node, 0);
    EXPECT_TRUE(cluster.may_share_a_shard(shard.copies[0].node, shard.copies[1].node));
  }
  zones.federates.back().pin = 0;
  EXPECT_THAT(make_plan(zones, cluster).problems.at(0).text, HasSubstr("node0, which has leads = false"));
}

TEST(Placement, FiveCopiesAreTwoInEachRoomAndOneAtTheThirdSite) {
  Cluster cluster = Sketch::cluster_of(9);
  cluster.copies = 5;
  for (NodeId node = 0; node < 9; ++node) {
    cluster.nodes[node].rack = node < 2 ? "gatehouse" : node < 6 ? "north" : "south";
    cluster.nodes[node].leads = node >= 2;
  }
  const Plan plan = Zones{100, 5}.plan(cluster);
  for (const ShardSpec& shard : plan.shards) {
    std::map<std::string, std::set<NodeId>> racks;
    for (const WorkerAddress copy : shard.copies) racks[cluster.nodes[copy.node].rack].insert(copy.node);
    EXPECT_EQ(racks["north"].size(), 2);
    EXPECT_EQ(racks["south"].size(), 2);
    EXPECT_LT(shard.copies.at(4).node, 2);
    EXPECT_TRUE(cluster.may_share_a_shard(shard.copies[0].node, shard.copies[1].node));
  }
  cluster = Sketch::cluster_of(4);
  cluster.copies = 5;
  EXPECT_EQ(Zones(100, 5).plan(cluster).shards.at(0).copies.size(), 3);
}

TEST(Allowances, ReachTheirShardsAndGiveNoGapAfterACompleteFederate) {
  Sketch sketch;
  const FederateId ledger = sketch.add("ledger", Sketch::ticker);
  const FederateId invoice = sketch.add("invoice", Sketch::relay);
  const FederateId printer = sketch.add("printer", Sketch::relay);
  sketch.connect(ledger, invoice);
  sketch.connect(invoice, printer);
  const Allowance allowance{.bytes = 1U << 20U, .gaps = true};
  sketch.federates[printer].allowance = allowance;
  sketch.subscribers.push_back({.name = "archive", .from = invoice, .allowance = allowance});
  const Plan plan = sketch.plan(1);
  EXPECT_EQ(spec_of(plan, printer).allowance, allowance);
  EXPECT_EQ(shard_of(plan, invoice).subscribers.at(0).allowance, allowance);
  sketch.federates[ledger].complete = true;
  EXPECT_THAT(sketch.problems(1), testing::UnorderedElementsAre(HasSubstr("printer cannot have when_full"),
                                                                HasSubstr("archive cannot have when_full")));
}

TEST(Allowances, AreAskedForWhereAnAbsentSubscriberWouldCostDeadlines) {
  Sketch sketch;
  const FederateId lidar = sketch.add("lidar", Sketch::ticker);
  const FederateId guard = sketch.add("guard", Sketch::relay);
  sketch.connect(lidar, guard);
  sketch.subscribers.push_back({.name = "archive", .from = lidar});
  EXPECT_THAT(sketch.problems(1), ElementsAre());
  sketch.federates[guard].maxwait = {20ms, 20ms, 20ms};
  EXPECT_THAT(sketch.problems(1),
              ElementsAre(HasSubstr("warning: if archive stays away, the shard of lidar")));
  sketch.subscribers[0].states_when_full = true;
  EXPECT_THAT(sketch.problems(1), ElementsAre());
}

TEST(Placement, ContradictionsAreNamed) {
  Sketch sketch;
  sketch.add("f", Sketch::ticker, 2);
  sketch.together.push_back({{0, 1}});
  sketch.apart.push_back({{0, 1}});
  EXPECT_THAT(sketch.problems(2), ElementsAre(HasSubstr("also to be kept apart")));
  sketch.federates[0].pin = 0;
  sketch.federates[1].pin = 1;
  EXPECT_THAT(sketch.problems(2), ElementsAre(HasSubstr("pinned to different nodes")));
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("f[1] is pinned to node 1")));
  sketch.together.clear();
  sketch.federates[1].pin = 0;
  EXPECT_THAT(sketch.problems(2), ElementsAre(HasSubstr("warning: f[1] shares a node")));
}

TEST(Placement, NothingToPlaceAndNowhereToPlaceIt) {
  EXPECT_TRUE(Sketch{}.plan(3).shards.empty());
  EXPECT_THAT(Sketch{}.problems(0), ElementsAre("error: the cluster has no nodes"));
}

}  // namespace
}  // namespace tw::plan
