#include "plan/partition.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace tw::plan {
namespace {

TEST(Partition, NoPartIsFarOverItsShareBecauseOfAHeavyVertex) {
  constexpr std::uint32_t parts = 8;
  for (std::uint32_t zones = 60; zones < 120; ++zones) {
    std::vector<double> weights;
    std::vector<Tie> ties;
    for (std::uint32_t zone = 0; zone < zones; ++zone) {
      weights.insert(weights.end(), {1000.0 / (zone + 3), 1});
      ties.push_back({2 * zone, 2 * zone + 1, 1});
    }
    const std::vector<std::uint32_t> part_of = partition(weights, ties, parts);
    std::vector<double> loads(parts);
    for (std::size_t vertex = 0; vertex < weights.size(); ++vertex) loads[part_of[vertex]] += weights[vertex];
    EXPECT_LE(std::ranges::max(loads), 1.25 * std::accumulate(loads.begin(), loads.end(), 0.0) / parts)
        << zones;
  }
}

}  // namespace
}  // namespace tw::plan
