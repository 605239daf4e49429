// The planner keeps the commits on a budget's path few.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"
#include "plan/summary.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::size_t> federates_by_commits(const Sketch& sketch, const Plan& plan) {
  return summarize(sketch, plan).budgets.at(0).federates_by_commits;
}

/// Zones of uneven sizes. A sensor is apart from its fusion, and one guard in ten also watches a machine
/// anywhere.
struct Harbour : Sketch {
  static constexpr std::uint32_t machines = 1000;

  Harbour() {
    const FederateId sensor = add("sensor", ticker, machines);
    const FederateId fusion = add("fusion", relay, machines);
    const FederateId guard = add("guard", relay, machines);
    add_budget("avoid", 40ms, {});
    std::mt19937 random{1};
    for (std::uint32_t machine = 0, rank = 1; machine < machines; ++rank) {
      const FederateId zone = add(fmt::format("zone{}", rank), relay);
      for (const auto end = std::min(machines, machine + std::max(6U, 200 / rank)); machine < end;
           ++machine) {
        connect_apart(sensor + machine, fusion + machine);
        connect(fusion + machine, zone);
        connect(zone, guard + machine);
        if (machine % 10 == 0)
          connect(fusion + static_cast<FederateId>(random() % machines), guard + machine);
        budgets[0].federates.push_back(guard + machine);
      }
    }
  }
};

/// A source and then `stages` relays in a row, the last of them under a budget.
struct Row : Sketch {
  explicit Row(std::uint32_t stages) {
    add("source", ticker);
    add("stage", relay, stages);
    for (FederateId id = 0; id < stages; ++id) connect(id, id + 1);
    add_budget("row", 500ms, {stages});
  }
};

/// Gives the budgets no say in the placement.
Plan placed_by_traffic(const Sketch& sketch, std::uint32_t nodes) {
  Sketch plain = sketch;
  plain.budgets.clear();
  for (auto& federate : plain.federates) federate.deadline = 10ms;
  const Plan plan = make_plan(plain, Sketch::cluster_of(nodes)).plan.value();
  std::vector<WorkerAddress> homes;
  homes.reserve(plain.federates.size());
  for (FederateId id = 0; id < plain.federates.size(); ++id)
    homes.push_back(shard_of(plan, id).copies.front());
  return make_plan(sketch, Sketch::cluster_of(nodes), homes).plan.value();
}

TEST(Bundles, ZonesStayWholeOnAnyCluster) {
  const Harbour harbour;
  for (const std::uint32_t nodes : {2, 4, 8, 30, 300}) {
    for (const std::uint32_t threads : {1, 4}) {
      Cluster cluster = Sketch::cluster_of(nodes);
      for (NodeSpec& node : cluster.nodes) node.threads = threads;
      const Plan plan = harbour.plan(cluster);
      // The sensor's commit is forced, and only a guard that watches another zone pays a third.
      EXPECT_THAT(federates_by_commits(harbour, plan), ElementsAre(0, testing::Ge(900), testing::Le(100)))
          << nodes << " nodes of " << threads;
      for (const Grouping& pair : harbour.apart)
        ASSERT_NE(node_of(plan, pair.federates[0]), node_of(plan, pair.federates[1]));
    }
  }
}

TEST(Bundles, ALightPathHasOneCommitThoughNodesStandIdle) {
  const Row row{10};
  for (const std::uint32_t nodes : {3, 20})
    EXPECT_THAT(federates_by_commits(row, row.plan(nodes)), ElementsAre(1));
  EXPECT_THAT(summary_text(summarize(row, row.plan(3))), HasSubstr("commits on the way: 1 for 1 federate\n"));
}

TEST(Bundles, APairThatIsApartCostsOneCommitHoweverItIsJoined) {
  Row row{6};
  row.apart.push_back({{1, 5}});
  for (const std::uint32_t nodes : {2, 5}) {
    const Plan plan = row.plan(nodes);
    EXPECT_NE(node_of(plan, 1), node_of(plan, 5));
    EXPECT_THAT(federates_by_commits(row, plan), ElementsAre(0, 1));
  }
}

TEST(Bundles, ABundleComesToPiecesWhereApartNeedsThat) {
  Sketch sketch;
  const FederateId sensor = sketch.add("sensor", Sketch::ticker, 30);
  const FederateId fusion = sketch.add("fusion", Sketch::relay, 30);
  const FederateId zone = sketch.add("zone", Sketch::relay);
  for (std::uint32_t machine = 0; machine < 30; ++machine) {
    sketch.federates[sensor + machine].pin = machine % 3;
    sketch.connect_apart(sensor + machine, fusion + machine);
    sketch.connect(fusion + machine, zone);
  }
  sketch.add_budget("avoid", 40ms, {zone});
  const Plan plan = sketch.plan(3);
  for (std::uint32_t machine = 0; machine < 30; ++machine)
    EXPECT_NE(node_of(plan, fusion + machine), machine % 3);
}

TEST(Bundles, WorkThatTakesLongerInTurnThanAHopIsStillSpread) {
  Sketch sketch;
  const FederateId source = sketch.add("source", Sketch::ticker);
  const FederateId worker = sketch.add("worker", Sketch::relay, 80);
  const FederateId gather = sketch.add("gather", Sketch::relay);
  sketch.federates[source].timers[0].period = 1s;
  for (FederateId id = worker; id < gather; ++id) {
    sketch.federates[id].cost = 1ms;
    sketch.connect(source, id);
    sketch.connect(id, gather);
  }
  sketch.add_budget("answer", 40ms, {gather});
  for (const Summary::Node& node : summarize(sketch, sketch.plan(8)).nodes) EXPECT_LE(node.federates, 14);
}

TEST(Bundles, ALongDelayTiesNothing) {
  Row row{1};
  row.connections[0].delay.after = 600ms;
  const Plan plan = row.plan(2);
  EXPECT_NE(node_of(plan, 0), node_of(plan, 1));
  EXPECT_THAT(federates_by_commits(row, plan), ElementsAre(1));
}

/// Each federate reads up to three of those shortly before it. A few are pinned, or apart from a sender.
Sketch random_mesh(std::mt19937& random, std::uint32_t nodes) {
  const auto below = [&](std::uint32_t count) { return static_cast<std::uint32_t>(random() % count); };
  const std::uint32_t count = 20 + below(1500);
  const std::uint32_t reach = 5 + below(200);
  const bool has_rules = below(2) == 0;
  Sketch sketch;
  sketch.add("f", Sketch::ticker, count);
  sketch.add_budget("all", 900ms, {count - 1});
  for (FederateId id = 1; id < count; ++id) {
    sketch.federates[id].timers[0].period = 1ms * (2 + below(40));
    if (has_rules && below(50) == 0) sketch.federates[id].pin = below(nodes);
    for (std::uint32_t inputs = below(3) == 0 ? 0 : 1 + below(3); inputs > 0; --inputs) {
      const FederateId from = id - 1 - below(std::min(id, reach));
      sketch.connect(from, id);
      if (has_rules && below(50) == 0) sketch.apart.push_back({{from, id}});
    }
    if (below(5) == 0) sketch.budgets[0].federates.push_back(id);
  }
  return sketch;
}

TEST(Bundles, RandomFederationsHaveFewerCommitsThanByTrafficAlone) {
  const auto mean_commits = [](const Sketch& sketch, const Plan& plan) {
    double sum = 0;
    double commits = 0;
    for (const std::size_t count : federates_by_commits(sketch, plan))
      sum += ++commits * static_cast<double>(count);
    return sum / static_cast<double>(sketch.budgets[0].federates.size());
  };
  double before = 0;
  double after = 0;
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random{seed};
    const auto nodes = static_cast<std::uint32_t>(3 + random() % 14);
    const Sketch sketch = random_mesh(random, nodes);
    const double by_traffic = mean_commits(sketch, placed_by_traffic(sketch, nodes));
    const double planned = mean_commits(sketch, make_plan(sketch, Sketch::cluster_of(nodes)).plan.value());
    before += by_traffic;
    after += planned;
    EXPECT_LE(planned, by_traffic) << "seed " << seed;
  }
  EXPECT_LT(after, 0.8 * before);
}

}  // namespace
}  // namespace tw::plan
