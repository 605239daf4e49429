#include "replication/succession.hpp"

namespace tw::replication {
namespace {

// In election timeouts.
constexpr int current_before_handback = 10;
constexpr int rest_after_failed_handover = 4;

/// Half of the time that a node gives its shards to retire.
constexpr Duration longest_warm_up = std::chrono::seconds{1};

}  // namespace

std::optional<CopyId> Succession::handing_over_to() const {
  return handover_ ? std::optional{handover_->to->id} : std::nullopt;
}

bool Succession::can_lead(const Follower& peer) const {
  return peer.is_current(local_) && peer.latest.can_lead;
}

bool Succession::was_long_ago(Duration at) const {
  return local_.now() - at >= local_.backoff() * current_before_handback * local_.usual_election_timeout();
}

bool Succession::has_proved_itself(const Follower& peer) const { return was_long_ago(peer.unfit_at); }

// A new heir must replay from the snapshots, so it takes a clear reason. The plan's order spreads the heirs.
bool Succession::is_better(const Follower& peer, const Follower& than) const {
  const bool is_far_steadier = 2 * local_.lateness(peer.id).delay() < local_.lateness(than.id).delay();
  return (is_far_steadier && local_.limps(than.id) && (than.id != heir_ || was_long_ago(named_at_))) ||
         (peer.id < than.id && has_proved_itself(peer));
}

Follower* Succession::best_follower() {
  Follower* best = nullptr;
  for (Follower& peer : followers_) {
    if (!can_lead(peer) || local_.limps(peer.id)) peer.unfit_at = local_.now();
    if (!can_lead(peer)) continue;
    if (best == nullptr || (peer.id == heir_ ? !is_better(*best, peer) : is_better(peer, *best)))
      best = &peer;
  }
  return best;
}

void Succession::poll(bool retiring) {
  if (handover_) return continue_handover();
  Follower* const best = best_follower();
  if (!retiring) warm_by_ = forever;
  if (best == nullptr) {
    heir_ = none;
    return;
  }
  const bool planned = best->id == 0 && has_proved_itself(*best);
  const bool disk_trouble = !local_.has_room() && best->counted > local_.log().synced();
  // The last leader may be the slower to answer, and it would need no replay.
  const bool has_seen_all = std::ranges::all_of(followers_, &Follower::was_current) ||
                            local_.now() - began_ >= local_.usual_election_timeout();
  const bool leaving = planned || retiring || disk_trouble;
  const CopyId heir = leaving || (local_.settings().has_heir() && has_seen_all) ? best->id : none;
  if (std::exchange(heir_, heir) != heir) named_at_ = local_.now();
  if (!leaving) return;

  if (retiring) warm_by_ = std::min(warm_by_, local_.now() + longest_warm_up);
  // A leader in trouble with its disk is doing no work, so even a slow start elsewhere is better.
  const bool may_go =
      (best->latest.ready && local_.settings().has_proposed_all()) || disk_trouble || local_.due(warm_by_);
  if (may_go && local_.now() >= next_handover_at_) begin_handover(*best);
}

// The shard stands still from now until its whole log is on the successor's disk, so no write is saved up.
void Succession::begin_handover(Follower& to) {
  handover_ = {&to, local_.now() + local_.usual_election_timeout()};
  local_.await(local_.log().last(), {});
  local_.write_gathered();
  for (Follower& peer : followers_) {
    peer.feeder.set_heir(heir_);
    peer.feeder.poll(true);
    peer.feeder.send_heartbeat(false);
  }
  continue_handover();
}

void Succession::continue_handover() {
  const Settings& settings = local_.settings();
  Follower& peer = *handover_->to;
  if (local_.due(handover_->give_up_at)) {
    handover_.reset();
    peer.unfit_at = local_.now();
    next_handover_at_ = local_.now() + rest_after_failed_handover * settings.election_timeout;
    return;
  }
  // Waiting for the commit lets the owner release all its work before it loses the lead.
  const Position end = end_of(local_.log());
  const bool drained =
      peer.counted == end.index && (local_.committed() == end.index || end.term < local_.term());
  if (drained && local_.due(handover_->asked_at + settings.heartbeat)) {
    peer.feeder.send_heartbeat(true);
    handover_->asked_at = local_.now();
  }
}

}  // namespace tw::replication
