#include "replication/sim/random_faults.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <string>

#include "base/error.hpp"

namespace tw::replication {
namespace {

std::uint64_t number_from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

/// Returns the mean of what the seeds count. TAGWARDEN_FIRST_SEED and TAGWARDEN_SEEDS repeat a failure, or
/// make a longer run.
double run_seeds(std::uint64_t (*run)(std::uint64_t)) {
  const std::uint64_t first = number_from_environment("TAGWARDEN_FIRST_SEED", 1);
  const std::uint64_t count = number_from_environment("TAGWARDEN_SEEDS", 1000);
  std::uint64_t total = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      total += run(seed);
    } catch (const Error& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
  testing::Test::RecordProperty("counted", std::to_string(total));
  return count == 1 ? HUGE_VAL : static_cast<double>(total) / static_cast<double>(count - 1);
}

TEST(RandomFaults, NothingCommittedIsChangedOrLostAndProgressResumes) {
  EXPECT_GT(run_seeds(sim::run_random_faults), 100) << "the faults leave too little committed to check";
}

TEST(RandomFaults, TheSameHoldsWhileCopiesMove) {
  EXPECT_GT(run_seeds(sim::run_random_moves), 1) << "the faults leave too few moves to check";
}

}  // namespace
}  // namespace tw::replication
