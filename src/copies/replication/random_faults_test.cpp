#include "replication/sim/random_faults.hpp"

#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "base/error.hpp"

namespace tw::replication {
namespace {

std::uint64_t number_from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

// TAGWARDEN_FIRST_SEED and TAGWARDEN_SEEDS repeat a failure, or make a longer run.
TEST(RandomFaults, NothingCommittedIsChangedOrLostAndProgressResumes) {
  const std::uint64_t first = number_from_environment("TAGWARDEN_FIRST_SEED", 1);
  const std::uint64_t count = number_from_environment("TAGWARDEN_SEEDS", 1000);
  std::uint64_t committed_under_faults = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      committed_under_faults += sim::run_random_faults(seed);
    } catch (const Error& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
  RecordProperty("committed_under_faults", std::to_string(committed_under_faults));
  EXPECT_GT(committed_under_faults, 100 * (count - 1)) << "the faults leave too little to check";
}

}  // namespace
}  // namespace tw::replication
