#include "simulation/run.hpp"

#include <gtest/gtest.h>

namespace tw::simulation {
namespace {

TEST(Simulator, ASeedGivesTheSameRunEveryTime) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Outcome first = run_seed(seed);
    EXPECT_GT(first.counts.at("log: entries committed"), 0U);
    EXPECT_EQ(first.counts, run_seed(seed).counts) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tw::simulation
