#include "random_federation/generator.hpp"

#include <gtest/gtest.h>

#include "plan/planner.hpp"

namespace tw::random_federation {
namespace {

TEST(Generator, SamplesRepeatAndArePlannedWithLoopsAcrossFloatingShards) {
  const Cluster cluster{.nodes = std::vector<NodeSpec>(3)};
  int with_split_loops = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Federation federation = generate(seed).federation;
    EXPECT_EQ(describe(federation), describe(generate(seed).federation));
    part_at_random(federation, seed);
    const plan::Outcome outcome = plan::make_plan(federation, cluster);
    ASSERT_TRUE(outcome.plan) << describe(federation);
    const std::vector<LoopSpec>& loops = outcome.plan->shards[0].loops;
    with_split_loops += !loops.empty() && !loops[0].other_shards.empty() ? 1 : 0;
  }
  EXPECT_GT(with_split_loops, 10);
}

}  // namespace
}  // namespace tw::random_federation
