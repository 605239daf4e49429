#pragma once

#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// In half of the seeds an operator raises the level amid the faults, and may die before every shard has it.
/// The simulated nodes are all of the next release.
class Upgrader {
 public:
  Upgrader(World& world, std::uint64_t seed);

  /// Whether each shard's leader has the level, if any has confirmed it. It lets time pass.
  bool has_spread();
  void check(const std::vector<History>& histories);

 private:
  void ask_some_copy();

  World& world_;
  random_federation::Dice dice_;  // Its own, so that the other seeds run as without it.
  std::uint32_t tries_left_ = 0;
  std::set<ShardId> confirmed_;
};

}  // namespace tw::simulation
