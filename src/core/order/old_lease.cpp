#include "order/old_lease.hpp"

#include <algorithm>

namespace tw::order {

OldLease::OldLease(const State& state, const history::Lease& lease)
    : state_(state), bounds_(state.members.size(), lease.bound) {
  if (!state.spec.edges) return;
  for (const std::uint32_t federate : *state.spec.edges) bounds_[federate] = lease.edge_bound;
}

bool OldLease::is_passed() const {
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const Member& member = state_.members[federate];
    const Duration least = state_.spec.federates[federate].maxwait.least;
    const auto times_out = [least](const Input& input) {
      return std::min(least, input.absent_after) != forever;
    };
    // What a quarantined federate has scheduled is known only once it is released and replayed.
    if ((member.quarantined ? member.floor : member.next_event()).time < bounds_[federate] ||
        (std::ranges::any_of(member.inputs, times_out) &&
         std::ranges::any_of(member.inputs, [&](const Input& input) { return binds(federate, input); })))
      return false;
  }
  return true;
}

void OldLease::note_wait(std::uint32_t federate, const Input& input, Tag event) {
  if (binds(federate, input) && std::min(state_.members[federate].maxwait, input.absent_after) != forever)
    last_wait_ = std::max(last_wait_, event.time);
}

void OldLease::note_late_step(std::uint32_t federate, Tag tag, Time now) {
  if (was_bound(federate, tag)) last_step_ = now;
}

bool OldLease::was_bound(std::uint32_t federate, Tag tag) const {
  return tag.time < bounds_[federate] || (bounds_[federate] != Time::min() && tag.time <= last_wait_);
}

bool OldLease::delayed(std::uint32_t federate, Tag tag) const {
  return was_bound(federate, tag) || (bounds_[federate] != Time::min() && tag.time <= last_step_);
}

bool OldLease::explains(std::uint32_t federate, Tag tag, Time now) const {
  // A tag that has gone on waiting since the bound let go may have been frozen as well.
  const bool just_freed = now <= later_by(last_step_, history::hold_tolerance);
  return was_bound(federate, tag) || (just_freed && delayed(federate, tag));
}

}  // namespace tw::order
