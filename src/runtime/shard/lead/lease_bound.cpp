#include "shard/lead/lease_bound.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_lease_checks = std::chrono::milliseconds{10};

}  // namespace

LeaseBound::LeaseBound(const LeaderParts& parts) : parts_(parts) {
  history::Lease& lease = parts.tables.lease;
  lease.bound = std::max(lease.bound, lease.until);
  // A lease of format 1 leaves this at `forever`, since it covered the steps at the edge too.
  lease.edge_bound = std::min(lease.edge_bound, lease.bound);
  if (lease.bound != Time::min()) parts.engine.bind(lease);
  if (std::exchange(lease.until, Time::min()) != Time::min()) parts.engine.note(lease);
}

// Frontiers are not logged, so a later leader could not tell that a quiet input had got past the bound.
void LeaseBound::update() {
  history::Lease& lease = parts_.tables.lease;
  const Time now = parts_.engine.now();
  if (lease.bound == Time::min() || parts_.gate.batch().empty() || now < std::max(lease.bound, next_look_))
    return;
  next_look_ = now + between_lease_checks;
  if (!parts_.engine.has_passed_bound()) return;
  lease.bound = lease.edge_bound = Time::min();
  parts_.engine.note(lease);
}

}  // namespace tw::shard
