#include "shard/lead/lease_bound.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_lease_checks = std::chrono::milliseconds{10};

}  // namespace

Time remake_until(const Tables& tables, bool at_end) {
  return std::max({tables.remake.until, tables.lease.bound, at_end ? tables.lease.until : Time::min()});
}

LeaseBound::LeaseBound(const LeaderParts& parts, order::Engine& engine, history::Lease& lease,
                       history::Remake& remake)
    : parts_(parts), lease_(lease), remake_(remake) {
  lease.bound = std::max(lease.bound, lease.until);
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

bool LeaseBound::has_remade(std::uint32_t federate) const {
  const order::Member& member = parts_.state.members[federate];
  const Tag end{remake_.until};
  if (member.type->kind != abi::Kind::federate) return true;
  if (member.open) return member.open_tag.tag >= end;
  if (member.floor >= end) return true;
  // What a broken federate has scheduled is not known.
  return member.health == order::Health::sound && member.next_event() >= end &&
         std::ranges::all_of(member.inputs,
                             [end](const order::Input& input) { return input.settled_before(end); });
}

// Likewise for a quiet federate.
void LeaseBound::review_remake() {
  const std::size_t all = parts_.state.members.size();
  while (remade_ < all && has_remade(remade_)) ++remade_;
  if (remade_ == all) parts_.note(remake_ = {});
}

}  // namespace tw::shard
