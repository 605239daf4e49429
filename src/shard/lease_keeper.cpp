#include "shard/lease_keeper.hpp"

#include "link/messages.hpp"

namespace tw::shard {
namespace {

constexpr Duration retry_delay = std::chrono::milliseconds{10};
constexpr int renewals_per_lease = 4;

}  // namespace

LeaseKeeper::LeaseKeeper(const LeaderParts& parts, bool may_lack) : parts_(parts) {
  history::Lease& lease = parts.tables.lease;
  if (may_lack) lease.bound = std::max(lease.bound, lease.until);
  // The first leader to find a lease of format 1 sets this, and no later lease raises it.
  lease.edge_bound = std::min(lease.edge_bound, lease.bound);
  parts.engine.bind(lease);
  if (lease.in_force()) write(Time::min());
}

void LeaseKeeper::update(Time limit, bool far_behind) {
  history::Writer& batch = parts_.gate.batch();
  const Time now = parts_.engine.now();
  if (!batch.empty()) end_bound(now);
  if (batch.weight() == history::Weight::upset) {
    if (parts_.tables.lease.in_force()) write(Time::min());
    next_try_ = now + retry_delay;
    return;
  }
  // Stale work gains nothing by leaving early, and only a committed entry can be overtaken.
  if ((far_behind && !batch.empty()) || parts_.engine.furthest().time < now - link::long_outage)
    batch.weigh(history::Weight::decision);
  // A plan of format 1 may give an only copy a lease.
  const Duration length = parts_.spec.copies.size() > 1 ? parts_.spec.lease : Duration{};
  if (length == Duration{} || batch.empty() || now < next_try_ || now >= limit) return;
  // A lease over a sender that is already missing would hold the next leader until that one is back.
  const bool calm =
      std::ranges::all_of(parts_.tables.overtaken, &history::Ranges::empty) && parts_.engine.is_calm();
  next_try_ = now + (calm ? length / renewals_per_lease : retry_delay);
  if (calm) write(std::min(now + length, limit));
}

// Frontiers are not logged, so a later leader could not tell that a quiet input had got past the bound.
void LeaseKeeper::end_bound(Time now) {
  history::Lease& lease = parts_.tables.lease;
  if (lease.bound == Time::min() || now < std::max(lease.bound, next_look_)) return;
  next_look_ = now + retry_delay;
  if (!parts_.engine.has_passed_bound()) return;
  lease.bound = lease.edge_bound = Time::min();
  parts_.engine.note(lease);
}

void LeaseKeeper::write(Time until) {
  history::Lease& lease = parts_.tables.lease;
  lease.until = until;
  parts_.engine.note(lease);
  Leases& leases = parts_.gate.leases();
  lease.in_force() ? leases.grant(parts_.gate.open_index(), until) : leases.revoke(parts_.gate.open_index());
}

}  // namespace tw::shard
