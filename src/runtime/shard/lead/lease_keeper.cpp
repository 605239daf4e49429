#include "shard/lead/lease_keeper.hpp"

#include "link/messages.hpp"

namespace tw::shard {
namespace {

constexpr int renewals_per_lease = 4;

/// Whether it may have steps to make again.
bool is_short_of(Time bound, const order::Member& member) {
  return member.next_event().time < bound ||
         std::ranges::any_of(member.inputs,
                             [bound](const order::Input& input) { return input.known.time < bound; });
}

/// A step that a budget has planned for is not stale, however long after its tag it comes.
Duration stale_after(const ShardSpec& shard) {
  Duration age = link::long_outage;
  for (const FederateSpec& federate : shard.federates) {
    if (federate.grace > Duration{} && federate.maxwait.initial != forever)
      age = std::max(age, federate.maxwait.initial + federate.grace + history::hold_tolerance);
  }
  return age;
}

}  // namespace

void settle_lease(order::State& state, Tables& tables, bool may_lack) {
  history::Lease& lease = tables.lease;
  if (may_lack) lease.bound = std::max(lease.bound, lease.until);
  // The first leader to find a lease of format 1 sets this, and no later lease raises it.
  lease.edge_bound = std::min(lease.edge_bound, lease.bound);
  for (const std::uint32_t federate : lease.exposed) state.members.at(federate).at_edge = true;
  state.earliest_stamp = lease.bound;
}

LeaseKeeper::LeaseKeeper(const LeaderParts& parts, order::Engine& engine, CommitGate& gate,
                         history::Lease& lease, std::span<order::Member> members)
    : parts_(parts),
      gate_(gate),
      lease_(lease),
      members_(members),
      stale_after_(stale_after(parts.spec)),
      first_bound_(lease.bound),
      stop_(parts.state.stop) {
  engine.bind(lease);
  if (lease.in_force()) write(Time::min());
}

void LeaseKeeper::update(Time planned_stop, bool far_behind) {
  history::Writer& batch = gate_.batch();
  const std::optional<Tag>& stop = parts_.state.stop;
  const Time now = parts_.engine.now();
  if (!batch.empty() && now >= next_look_) {
    next_look_ = now + parts_.spec.heartbeat();
    end_bound(now);
    cover_those_whose_senders_are_back(now);
  }
  // If a move were lost, the gap after the earlier stop would take in ticks that had left.
  const std::optional<Tag> earlier_stop = std::exchange(stop_, stop);
  if (is_stale(far_behind) || (earlier_stop && earlier_stop != stop)) batch.weigh(history::Weight::barrier);
  // A quarantined federate could not pass the bound that a power cut would leave.
  if (has_stopped() || batch.weight() == history::Weight::upset || !parts_.state.quarantined.empty()) {
    if (lease_.in_force()) write(Time::min());
    return;
  }
  // A plan of format 1 may give an only copy a lease.
  const Duration length = parts_.spec.copies.size() > 1 ? parts_.spec.lease : Duration{};
  const Time until = std::min(now + length, later_by(planned_stop, Duration{1}));
  if (stop || until <= std::max(now, lease_.until) || batch.empty()) return;
  if (lease_.in_force() && now < renewed_ + between_renewals()) return;
  expose_those_that_miss_senders();
  renewed_ = now;
  write(until);
}

Duration LeaseKeeper::between_renewals() const { return parts_.spec.lease / renewals_per_lease; }

// Stale work gains nothing by leaving early, and only a committed entry can be overtaken.
bool LeaseKeeper::is_stale(bool far_behind) {
  const order::Engine& engine = parts_.engine;
  if (std::exchange(furthest_, engine.furthest()) != engine.furthest()) advanced_ = engine.now();
  // A bound may have put the furthest tag ahead of all steps.
  const Time freshest = far_behind ? std::min(furthest_.time, advanced_) : furthest_.time;
  return freshest < engine.now() - stale_after_ && !gate_.batch().empty() && engine.frontiers().has_news();
}

// The batch with the last steps is still leased. The next ends the lease, so that no restart is bound.
bool LeaseKeeper::has_stopped() {
  const order::Engine& engine = parts_.engine;
  const bool at_rest = std::exchange(activity_, engine.activity()) == engine.activity();
  if (!stop_) return false;
  // The wait for a stop that is made ahead of its tag may end in a kill, which should bind nobody.
  if (parts_.state.stop_made < stop_->time || engine.now() > later_by(stop_->time, between_renewals()))
    return true;
  const auto is_through = [&](const order::ChannelState& channel) { return channel.frontier > *stop_; };
  // A coordinator takes the shard for drained only with a fresh commit.
  return at_rest && engine.reached_stop() &&
         (gate_.has_actions() || std::ranges::all_of(parts_.state.channels, is_through));
}

bool LeaseKeeper::misses_sender(std::uint32_t federate, Time due_by) const {
  const FederateSpec& spec = parts_.spec.federates[federate];
  return std::ranges::any_of(spec.inputs, [&](const InputSpec& input) {
    const Tag heard = input.delay.apply(parts_.state.channels[input.channel].frontier);
    return later_by(heard.time, std::min(spec.maxwait.least, input.absent_after)) < due_by;
  });
}

// It goes by the last renewal, so that a leader that is new or was paused has time to hear its senders.
void LeaseKeeper::expose_those_that_miss_senders() {
  for (std::uint32_t federate = 0; federate < members_.size(); ++federate) {
    order::Member& member = members_[federate];
    if (member.at_edge || !misses_sender(federate, renewed_) || is_short_of(lease_.bound, member)) continue;
    member.at_edge = true;
    lease_.exposed.push_back(federate);
  }
  std::ranges::sort(lease_.exposed);
}

void LeaseKeeper::cover_those_whose_senders_are_back(Time now) {
  const Time lately = now - between_renewals();
  const auto covered = std::erase_if(lease_.exposed, [&](std::uint32_t federate) {
    order::Member& member = members_[federate];
    if (misses_sender(federate, lately) || is_short_of(first_bound_, member)) return false;
    member.at_edge = false;
    gate_.add_chooser(federate);
    return true;
  });
  if (covered > 0) parts_.note(lease_);
}

// Frontiers are not logged, so a later leader could not tell that a quiet input had got past the bound.
void LeaseKeeper::end_bound(Time now) {
  if (lease_.bound == Time::min() || now < lease_.bound || !parts_.engine.has_passed_bound()) return;
  lease_.bound = lease_.edge_bound = Time::min();
  parts_.note(lease_);
}

void LeaseKeeper::write(Time until) {
  lease_.until = until;
  parts_.note(lease_);
  Leases& leases = gate_.leases();
  lease_.in_force() ? leases.grant(gate_.open_index(), until) : leases.revoke(gate_.open_index());
}

}  // namespace tw::shard
