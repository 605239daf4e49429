// The ordering core against the sequential reference, on random federations.
//
// TAGWARDEN_SEEDS=COUNT runs more seeds, and TAGWARDEN_FIRST_SEED=SEED starts elsewhere. A failure names its
// seed.

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/error.hpp"
#include "base/text.hpp"
#include "model/judge.hpp"
#include "model/rig.hpp"
#include "plan/planner.hpp"
#include "random_federation/generator.hpp"

namespace tw::sequential {
namespace {

using namespace std::chrono_literals;
using random_federation::Shape;

constexpr Tag last_tag{60ms, 2};
constexpr Weather storm{.stalls = true, .skew = true, .pauses = true, .restarts = true};

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);
  return text == nullptr ? usual : std::stoull(text);
}

struct Totals {
  std::size_t turns = 0;
  std::size_t timeouts = 0;
  std::size_t tardies = 0;
  std::size_t stamps = 0;

  void add(const Trace& trace) {
    for (const Observed& federate : trace) {
      turns += federate.turns.size();
      timeouts += federate.timeouts.size();
      tardies += federate.tardies.size();
      stamps += federate.stamps.size();
    }
  }
};

struct Seeds {
  std::uint64_t first = setting("TAGWARDEN_FIRST_SEED", 0);
  std::uint64_t count = setting("TAGWARDEN_SEEDS", 1000);
};

/// Judges one run for each seed. Federations grow with the seed's last digit.
Totals explore(Shape shape, std::uint32_t nodes, const Weather& weather, bool may_time_out = true,
               Seeds seeds = {}) {
  Totals totals;
  int failures = 0;
  for (std::uint64_t seed = seeds.first; seed < seeds.first + seeds.count && failures < 3; ++seed) {
    shape.most_federates = 2 + seed % 10;
    auto [federation, catalog] = random_federation::generate(seed, shape);
    random_federation::pin_at_random(federation, nodes, seed);
    // A deadline on all keeps a node's federates in one shard.
    for (FederateDecl& federate : federation.federates) federate.deadline = 1s;
    try {
      const Plan plan = plan::make_plan(federation, {.nodes = std::vector<NodeSpec>(nodes)}).plan.value();
      const Trace trace = run_engines(federation, catalog, plan, weather, last_tag, seed);
      judge(federation, catalog, trace, last_tag);
      for (std::size_t id = 0; id < trace.size() && !may_time_out; ++id) {
        if (trace[id].timeouts.empty()) continue;
        const Observed::Timeout& timeout = trace[id].timeouts.front();
        throw Error("f{} timed out input {} at {}", id, timeout.input, tw::to_text(timeout.event));
      }
      totals.add(trace);
    } catch (const std::exception& error) {
      ++failures;
      ADD_FAILURE() << "seed " << seed << ": " << error.what() << '\n'
                    << random_federation::describe(federation);
    }
  }
  testing::Test::RecordProperty("turns", std::to_string(totals.turns));
  testing::Test::RecordProperty("timeouts", std::to_string(totals.timeouts));
  testing::Test::RecordProperty("tardies", std::to_string(totals.tardies));
  return totals;
}

TEST(Forever, OneShard) { EXPECT_GT(explore({.timeouts = false}, 1, {.stalls = true}, false).turns, 0); }

TEST(Forever, SeveralShards) {
  EXPECT_GT(explore({.timeouts = false}, 3, {.stalls = true, .skew = true}, false).turns, 0);
}

TEST(Forever, PausesAndRestarts) { EXPECT_GT(explore({.timeouts = false}, 4, storm, false).turns, 0); }

TEST(Maxwait, InsideAShardASenderThatCanRunGoesFirst) {
  EXPECT_GT(explore({.tagged_ingress = false}, 1, {}, false).turns, 0);
}

TEST(Maxwait, OneShardWithLateClients) { EXPECT_GT(explore({}, 1, {.stalls = true}).tardies, 0); }

TEST(Maxwait, SeveralShards) { EXPECT_GT(explore({}, 3, {.stalls = true, .skew = true}).stamps, 0); }

TEST(Maxwait, PausesAndRestarts) { EXPECT_GT(explore({}, 2, storm).stamps, 0); }

TEST(Maxwait, TardyMessagesThatWaitForRoom) {
  Weather weather = storm;
  weather.cramped = true;
  EXPECT_GT(explore({}, 3, weather).stamps, 0);
}

TEST(Maxwait, TimeoutIsRememberedWhenItsTickIsDropped) {
  EXPECT_GT(explore({}, 2, storm, true, {.first = 2259, .count = 1}).timeouts, 0);
}

TEST(Maxwait, RoundsThatWaitedForAnInputAreNotTakenForSpinning) {
  EXPECT_GT(explore({.tagged_ingress = false}, 1, {}, false, {.first = 17554, .count = 1}).turns, 0);
}

TEST(Maxwait, ARestartRemembersWhichActionsATardyHandlerScheduled) {
  EXPECT_GT(explore({}, 2, storm, true, {.first = 16821, .count = 1}).stamps, 0);
}

}  // namespace
}  // namespace tw::sequential
