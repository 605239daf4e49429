#pragma once

#include "apply/deployment.hpp"
#include "simulation/world.hpp"

namespace tw::simulation {

/// One run of the shipped `apply`, with a random file.
struct ApplyPlan {
  bool may_have_bugs = true;
  bool dies = false;
  bool dies_deciding = false;  // Just as it has sent its first decision.
};

/// `meanwhile` is called now and then, and may cause faults or let time pass.
void apply_at_random(World& world, ApplyPlan plan, const std::function<void()>& meanwhile = {});

/// Asks to mend one federate, which may not be stuck.
void mend_at_random(World& world);

/// Does what `status` advises: mends what a bug has stopped, and ships a module that every disk has lost.
void tend_releases(World& world, const ShardSpec& shard, const std::optional<protocol::ShardStatus>& status);

}  // namespace tw::simulation
