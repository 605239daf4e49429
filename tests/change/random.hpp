#pragma once

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "plan/planner.hpp"
#include "random_federation/dice.hpp"
#include "random_federation/generator.hpp"

namespace tw::changes {

using random_federation::Dice;
using random_federation::Sample;

inline void for_each_seed(const std::function<void(std::uint64_t)>& run, std::uint64_t seeds = 20) {
  const auto setting = [](const char* name, std::uint64_t otherwise) {
    const char* text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : otherwise;
  };
  const std::uint64_t first = setting("TAGWARDEN_FIRST_SEED", 1);
  for (std::uint64_t seed = first;
       seed < first + setting("TAGWARDEN_SEEDS", seeds) && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run(seed);
  }
}

/// On other nodes, and cut in other places. Nothing if the planner refuses it.
inline std::optional<Plan> place(Federation federation, Dice& dice) {
  Cluster cluster = config::local_cluster(1 + dice.below(5));
  cluster.copies = 1 + dice.below(3);
  cluster.max_skew += Duration{dice.below(1'000'000)};  // So that no two plans are the same.
  if (dice.one_in(3)) {
    random_federation::pin_at_random(federation, cluster.nodes.size(), dice.bits());
  } else {
    random_federation::part_at_random(federation, dice.bits());
  }
  return plan::make_plan(federation, cluster).plan;
}

/// Each federate's state is a hash of all that it has ever been given.
inline std::map<std::string, Bytes> final_states(sim::Cluster& cluster, const abi::Catalog& code) {
  const change::Atlas atlas{cluster.plan()};
  change::Standstill still = change::settle(atlas, read_copies(cluster, code));
  EXPECT_THAT(still.obstacles, testing::IsEmpty());
  std::map<std::string, Bytes> states;
  for (FederateId id = 0; id < atlas.size() && still.obstacles.empty(); ++id)
    states[atlas.federate(id).name] = still.snapshot(atlas, id).state;
  return states;
}

}  // namespace tw::changes
