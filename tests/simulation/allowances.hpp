#pragma once

// Readers with small allowances, and durable subscribers that an `apply` adds and removes.

#include "simulation/world.hpp"

namespace tw::simulation {

/// Does nothing for other seeds than those that have them.
void add_allowances(Scenario& scenario, std::uint64_t seed);

/// An `apply` may remove it, add it again or give it another allowance.
inline bool is_guest(const SubscriberSpec& subscriber) { return subscriber.name.starts_with("guest"); }

/// It has a reader that allows no gap, and for which it may pause though its disks have room.
bool may_spend_allowance(const ShardSpec& shard);

/// Does so at random, and adds some that never read.
void edit_guests(World& world, Plan& wanted);

}  // namespace tw::simulation
