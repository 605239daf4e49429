#pragma once

#include <cstdint>

namespace tw::replication::sim {

/// Runs a shard through faults drawn from `seed`, ends them, and waits for every copy to be current under its
/// planned leader. Throws Error if anything committed changes or is lost, or if the shard does not recover.
/// Returns how many entries were committed while the faults went on.
std::uint64_t run_random_faults(std::uint64_t seed);

}  // namespace tw::replication::sim
