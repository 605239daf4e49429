#include <gmock/gmock.h>

#include <set>

#include "plan/fit.hpp"
#include "plan/fixtures/sketch.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// Pairs of a sensor and a brake, in which each brake keeps a hundredth of a core busy.
struct Pairs : Sketch {
  explicit Pairs(std::uint32_t count) {
    const FederateId sensors = add("sensor", ticker, count);
    const FederateId brakes = add("brake", relay, count);
    for (std::uint32_t each = 0; each < count; ++each) {
      connect(sensors + each, brakes + each);
      federates[brakes + each].cost = 100us;
      set_maxwait(brakes + each, 20ms);
    }
  }
};

/// Each node on a host of its own.
Cluster left_open(std::uint32_t nodes, Machine machine = {}) {
  Cluster cluster = Sketch::cluster_of(nodes);
  for (NodeSpec& node : cluster.nodes)
    node = {.name = node.name, .host = node.name, .threads = 0, .machine = machine};
  return cluster;
}

Cluster on_one_host(Cluster cluster) {
  for (NodeSpec& node : cluster.nodes) node.host = "box";
  return cluster;
}

std::vector<std::uint32_t> threads_of(const Plan& plan) {
  std::vector<std::uint32_t> threads;
  threads.reserve(plan.cluster.nodes.size());
  for (const NodeSpec& node : plan.cluster.nodes) threads.push_back(node.threads);
  return threads;
}

std::vector<std::string> warnings(const Sketch& sketch, const Cluster& cluster) {
  std::vector<std::string> texts;
  for (const Problem& problem : check_fit(sketch, sketch.plan(cluster))) texts.push_back(problem.text);
  return texts;
}

/// The threads of each node that lead, and those that hold other copies.
struct Roles {
  Roles(const Plan& plan, NodeId node) {
    for (const ShardSpec& shard : plan.shards) {
      for (const WorkerAddress copy : shard.copies) {
        if (copy.node != node) continue;
        if (copy == shard.copies.front()) {
          leading.insert(copy.worker);
        } else {
          following.insert(copy.worker);
        }
      }
    }
  }

  std::multiset<std::uint32_t> leading;
  std::set<std::uint32_t> following;
};

TEST(Threads, FollowTheLoad) {
  EXPECT_THAT(threads_of(Pairs{30}.plan(left_open(3))), Each(1));
  EXPECT_THAT(threads_of(Pairs{70}.plan(left_open(1))), ElementsAre(1));
  EXPECT_THAT(threads_of(Pairs{200}.plan(left_open(1))), ElementsAre(3));
  const Plan plan = Pairs{360}.plan(left_open(3));
  EXPECT_EQ(plan.shards.size(), 9);
  EXPECT_THAT(plan.shards, Each(Field(&ShardSpec::outbound, IsEmpty())));
}

TEST(Threads, ThatAreBusyHoldNoOtherCopies) {
  const Plan plan = Pairs{120}.plan(left_open(3));
  EXPECT_THAT(threads_of(plan), Each(2));
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_THAT(Roles(plan, node).leading, ElementsAre(1));
    EXPECT_THAT(Roles(plan, node).following, ElementsAre(2));
  }
  EXPECT_THAT(Roles(Pairs{360}.plan(left_open(3, {.cores = 8})), 0).following, ElementsAre(4, 5, 6));
  EXPECT_THAT(Roles(Pairs{360}.plan(left_open(3, {.cores = 4})), 0).following, ElementsAre(2, 3, 4));
}

TEST(Threads, AreNotSharedByShardsWhoseWorkAloneWouldJustFit) {
  EXPECT_THAT(threads_of(Pairs{60}.plan(left_open(3))), Each(2));
}

TEST(Threads, AreNoMoreThanTheCoresThatNodesShare) {
  EXPECT_THAT(threads_of(Pairs{360}.plan(left_open(3, {.cores = 1}))), Each(1));
  EXPECT_THAT(threads_of(Pairs{360}.plan(on_one_host(left_open(3, {.cores = 6})))), Each(2));
  EXPECT_THAT(threads_of(Pairs{360}.plan(on_one_host(left_open(3, {.cores = 13})))), ElementsAre(4, 4, 5));
}

TEST(Threads, ThatAreGivenStand) {
  Cluster cluster = left_open(3, {.cores = 3});
  cluster.nodes[1].threads = 1;
  EXPECT_THAT(threads_of(Pairs{360}.plan(cluster)), ElementsAre(3, 1, 3));
}

TEST(Threads, ANeighbourHasOneForEachShardThatItFollows) {
  Pairs pairs{120};
  for (FederateDecl& federate : pairs.federates) federate.pin = 2;
  const Plan plan = pairs.plan(left_open(5, {.cores = 8}));
  EXPECT_EQ(plan.shards.size(), 3);
  EXPECT_THAT(Roles(plan, 1).following, SizeIs(3));
  EXPECT_THAT(Roles(plan, 3).following, SizeIs(3));
  EXPECT_EQ(threads_of(plan)[0], 1);
}

TEST(Threads, LeadPinnedFederatesOrOthersButNotBoth) {
  Pairs pairs{150};
  for (FederateId sensor = 0; sensor < 75; ++sensor)
    pairs.federates[sensor].pin = pairs.federates[150 + sensor].pin = 0;
  EXPECT_THAT(Roles(pairs.plan(left_open(1)), 0).leading, ElementsAre(1, 2));
}

TEST(Threads, OfSeparateStrandsHaveLinksOnlyToThoseWithTheirOwnNumber) {
  constexpr std::uint32_t nodes = 4;
  constexpr std::uint32_t count = 300;
  Pairs pairs{count};
  for (FederateId each = 0; each < count; ++each) {
    pairs.federates[each].pin = each % nodes;
    pairs.federates[count + each].pin = (each + 1 + each / nodes % (nodes - 1)) % nodes;
  }
  const Plan plan = pairs.plan(left_open(nodes));
  ASSERT_EQ(plan.shards.size(), 2 * nodes);
  for (const ShardSpec& shard : plan.shards) {
    EXPECT_LE(shard.outbound.size(), nodes - 1);
    for (const OutboundLinkSpec& link : shard.outbound)
      EXPECT_EQ(link.copies.front().worker, shard.copies.front().worker);
  }
}

TEST(Threads, NeverCostABudgetAHopThatItCannotSpare) {
  Sketch sketch;
  const FederateId source = sketch.add("source", Sketch::ticker);
  const FederateId first = sketch.add("brake", Sketch::relay, 200);
  std::vector<FederateId> brakes;
  for (FederateId id = first; id < first + 200; ++id) {
    sketch.connect(source, brakes.emplace_back(id));
    sketch.federates[id].cost = 100us;
  }
  sketch.add_budget("avoid", 11ms, brakes);
  EXPECT_THAT(threads_of(sketch.plan(left_open(1))), ElementsAre(1));
  EXPECT_THAT(warnings(sketch, left_open(1)),
              ElementsAre(HasSubstr("budgets that keep the work on one thread")));
  sketch.budgets[0].within = 40ms;
  EXPECT_THAT(threads_of(sketch.plan(left_open(1))), ElementsAre(3));
}

struct Hub : Sketch {
  Hub(std::uint32_t sensors, Duration stagger)
      : first(add("sensor", ticker, sensors)), merger(add("merger", relay)) {
    for (std::uint32_t each = 0; each < sensors; ++each) {
      federates[first + each].timers[0].offset = each * stagger;
      connect(first + each, merger);
    }
    set_maxwait(merger, 20ms);
  }

  [[nodiscard]] Traffic traffic() const { return estimate_traffic(Topology{*this}); }

  FederateId first;
  FederateId merger;
};

TEST(Estimate, CountsTheDistinctTagsOfAHub) {
  EXPECT_DOUBLE_EQ(Hub(100, 0ms).traffic().steps[100], 100);
  EXPECT_DOUBLE_EQ(Hub(100, 30ms).traffic().steps[100], 100);
  EXPECT_DOUBLE_EQ(Hub(100, 2500us).traffic().steps[100], 400);
  EXPECT_DOUBLE_EQ(Hub(100, 7us).traffic().steps[100], 10'000);
  EXPECT_GT(Hub(100, 7us).traffic().load[0], 2 * Hub(100, 0ms).traffic().load[0]);
}

TEST(Estimate, CountsATagOnceThoughItComesByTwoPaths) {
  Hub hub{100, 7us};
  const FederateId side = hub.add("side", Sketch::relay);
  const FederateId join = hub.add("join", Sketch::relay);
  hub.connect(hub.merger, side);
  hub.connect(side, join);
  hub.connect(hub.merger, join);
  hub.set_maxwait(join, 40ms);
  const Traffic traffic = hub.traffic();
  EXPECT_DOUBLE_EQ(traffic.steps[join], traffic.steps[side]);
  EXPECT_GT(traffic.steps[side], 100);
}

TEST(Estimate, TakesTheRatesThatTheFileGives) {
  Hub hub{100, 7us};
  for (FederateId id = hub.first; id < hub.merger; ++id) hub.federates[id].output_rates = {2};
  EXPECT_DOUBLE_EQ(hub.traffic().steps[hub.merger], 200);
  hub.federates[hub.first].output_rates = {5002};
  EXPECT_DOUBLE_EQ(hub.traffic().steps[hub.merger], 5200);
}

TEST(Estimate, GivesAPaceToActionsThatScheduleEachOther) {
  Hub hub{100, 0us};
  hub.types[Sketch::ticker].actions = {{.name = "again"}};
  hub.types[Sketch::ticker].reactions = {
      {.triggers = {.timers = 1, .actions = 1}, .outputs = 1, .actions = 1}};
  for (FederateId id = hub.first; id < hub.merger; ++id) hub.federates[id].timers[0].period = {};
  EXPECT_DOUBLE_EQ(hub.traffic().steps[hub.merger], 10'000);
}

TEST(Fit, WhatFitsGetsNoWarning) {
  EXPECT_THAT(warnings(Pairs{300}, left_open(3, {4, 1U << 30U, 1U << 20U})), IsEmpty());
}

TEST(Fit, NamesAFederateThatNoThreadCanCarry) {
  EXPECT_THAT(warnings(Hub{20'000, 7ns}, left_open(8)),
              ElementsAre(AllOf(HasSubstr("merger may need"), HasSubstr("2000000 steps a second"))));
}

TEST(Fit, NamesAThreadAndWhatHoldsItBack) {
  EXPECT_THAT(
      warnings(Pairs{200}, Sketch::cluster_of(1)),
      ElementsAre(AllOf(HasSubstr("thread 1 of node0 may need 2.5 cores"), HasSubstr("Raise `threads`"))));
  EXPECT_THAT(warnings(Pairs{200}, left_open(1, {.cores = 2})),
              ElementsAre(HasSubstr("Its host has 2 cores")));
  EXPECT_THAT(warnings(Pairs{200}, on_one_host(left_open(4, {.cores = 2}))),
              ElementsAre(HasSubstr("the threads on box may need 2.5 cores, and it has 2")));
}

TEST(Fit, AddsUpTheLogsOnOneDisk) {
  Pairs pairs{30};
  pairs.types[Sketch::ticker].outputs[0].schema.nodes = {{.kind = Schema::Kind::array, .count = 1000},
                                                         {.kind = Schema::Kind::u8}};
  const Machine machine{.disk_bytes = 400'000'000, .disk_bytes_per_second = 5'000'000};
  EXPECT_THAT(warnings(pairs, left_open(3, machine)), IsEmpty());
  EXPECT_THAT(warnings(pairs, on_one_host(left_open(3, machine))),
              ElementsAre(HasSubstr("0.6 GB for 60s of history, and its disk has 0.4 GB"),
                          HasSubstr("grow by 10 MB/s, and its disk takes 5 MB/s")));
}

}  // namespace
}  // namespace tw::plan
