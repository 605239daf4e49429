#pragma once

#include "model/plan.hpp"
#include "sim/fabric.hpp"
#include "storage/open_log.hpp"

namespace tw::simulation {

/// All that a seed decides before the run starts.
struct Scenario {
  Federation federation;
  abi::Catalog catalog;
  Plan plan;
  Duration snapshot_interval{};
  storage::LogOptions log_options;
  sim::Weather fair_weather;
  bool bulky = false;  // Clients send messages so large that a short backlog makes a straggler.
  /// It runs out of room, at its quota or on disks that nobody enlarges.
  bool cramped = false;
  std::uint64_t disk_capacity = std::numeric_limits<std::uint64_t>::max();  // For each log.
  bool fleet = false;  // It has more ports, whose clients sign off and on, and are forced off.
  Duration fence_lead = std::chrono::seconds{1};
};

inline constexpr std::uint64_t first_cramped_seed = 1'000'000;
inline constexpr std::uint64_t first_fleet_seed = 5'000'000;        // One in eight of those is cramped too.
inline constexpr std::uint64_t first_five_copy_seed = 500'000'000;  // One in four of those has a fleet.
/// From here on, seeds are not cramped, and have nodes to spare, which they lose.
inline constexpr std::uint64_t first_seed_with_spares = 1'000'000'000;
/// From here on, nodes are added and retired. In both billions, the second half has five copies.
inline constexpr std::uint64_t first_seed_with_node_edits = 2'000'000'000;

/// A text, and that many optional numbers.
Schema message_with(std::uint32_t later_fields);

Scenario make_scenario(std::uint64_t seed);

/// The federation, its shards and their copies.
std::string describe(const Scenario& scenario);

}  // namespace tw::simulation
