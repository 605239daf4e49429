#include "shard/lead/lease_bound.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_lease_checks = std::chrono::milliseconds{10};

}  // namespace

LeaseBound::LeaseBound(const LeaderParts& parts, order::Engine& engine, history::Lease& lease,
                       history::Remake& remake)
    : parts_(parts), lease_(lease) {
  lease.bound = std::max(lease.bound, lease.until);
  if (remake.until < lease.bound) parts.note(remake = {lease.bound});
  // A lease of format 1 leaves this at `forever`, since it covered the steps at the edge too.
  lease.edge_bound = std::min(lease.edge_bound, lease.bound);
  if (lease.bound != Time::min()) engine.bind(lease);
  if (std::exchange(lease.until, Time::min()) != Time::min()) parts.note(lease);
}

// Frontiers are not logged, so a later leader could not tell that a quiet input had got past the bound.
void LeaseBound::update() {
  const Time now = parts_.engine.now();
  if (lease_.bound == Time::min() || parts_.gate.batch().empty() || now < std::max(lease_.bound, next_look_))
    return;
  next_look_ = now + between_lease_checks;
  if (!parts_.engine.has_passed_bound()) return;
  lease_.bound = lease_.edge_bound = Time::min();
  parts_.note(lease_);
}

}  // namespace tw::shard
