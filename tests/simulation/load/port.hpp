#pragma once

// A small federation in the shape of the port example. Each machine has a lidar, a radar, a pose, a fusion, a
// guard and a drive, and each zone hears its fusions and tells its guards. Meters feed a complete ledger.

#include "model/plan.hpp"
#include "random_federation/dice.hpp"
#include "sim/costs.hpp"

namespace tw::simulation {

struct Port {
  struct Machine {
    std::uint32_t zone = 0;
    std::uint32_t ahead = 0;  // Another in its zone, whose fusion its guard reads.
  };
  struct Surge {
    Time from{};
    Time until{};
    std::uint32_t zones = 0;       // The first so many.
    std::uint32_t more_poses = 0;  // At each tick.
    std::uint32_t scan_times = 1;  // How much larger scans are.
  };

  static constexpr std::uint32_t meters = 8;
  static constexpr std::uint32_t first_zone_size = 12;

  static Port draw(random_federation::Dice& dice);

  [[nodiscard]] std::uint32_t zones() const { return machines.back().zone + 1; }
  /// How many of the real port's federates each one stands for, so that their steps take `share`.
  [[nodiscard]] int weight() const;
  [[nodiscard]] sim::Costs costs() const;
  [[nodiscard]] Plan plan(const abi::Catalog& types) const;
  /// Sets `surge.more_poses` so that steps alone would take that share of the busiest thread.
  /// Returns that share as it is if each of those poses is tardy.
  double size_surge(double wanted_share, const abi::Catalog& types);
  [[nodiscard]] std::string describe() const;

  std::uint64_t phases = 0;  // A seed.
  std::uint32_t nodes = 0;
  std::vector<Machine> machines;
  bool free_running = false;  // Hardly any two readings share a tag.
  bool scattered = false;     // Each guard is on another node than its zone.
  bool one_core = false;
  double share = 0;               // Of the threads for shards with deadlines.
  std::uint32_t bytes_times = 1;  // Of the real port's payloads.
  Duration budget = std::chrono::milliseconds{40};
  Duration hop = Cluster{}.hop;
  Surge surge;
};

}  // namespace tw::simulation
