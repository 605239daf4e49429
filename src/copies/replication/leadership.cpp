#include "replication/leadership.hpp"

#include <fmt/core.h>

namespace tw::replication {
namespace {

// In election timeouts.
constexpr int cut_off_after = 2;

/// A leader whose disk stands still commits on the other two, until it holds this much in memory.
constexpr std::size_t max_leader_unsynced_bytes = 4 * max_unsynced_bytes;

}  // namespace

Leadership::Leadership(Local& local) : local_(local), supported_at_(local.now()) {
  for (const CopyId peer : local.peers()) {
    followers_.push_back({.id = peer,
                          .feeder = {local, peer, from_leader},
                          .goal = local.log().last(),
                          .goal_set_at = local.now(),
                          .unfit_at = local.now()});
  }
}

Follower& Leadership::follower(CopyId copy) { return *std::ranges::find(followers_, copy, &Follower::id); }

void Leadership::on_ack(CopyId from, const Ack& ack) {
  Follower& peer = follower(from);
  if (!peer.feeder.on_ack(ack)) return;
  // A round trip says nothing of the peer if it was catching up, or if this copy has just been asleep.
  const bool is_fair = peer.was_current && local_.now() >= local_.alert_from();
  local_.note_lateness(from, std::max(ack.stamps.overslept, is_fair ? peer.feeder.round_trip() : Duration{}));
  peer.latest = ack;
  if (!ack.counts) return;
  supported_at_ = local_.now();
  peer.counted = std::max(peer.counted, ack.synced);
  if (ack.held > held() && local_.log().term_at(ack.held) == local_.term()) {
    held_ = ack.held;
    quickest_ = from;
    const Duration since = std::exchange(unheld_since_, forever);
    if (since != forever) usual_wait_ += (local_.now() - since - usual_wait_) / 16;
  }
  if (peer.counted >= peer.goal) {
    peer.goal = local_.log().last();
    peer.caught_up_at = peer.counted == peer.goal ? local_.now() : peer.goal_set_at;
    peer.goal_set_at = local_.now();
  }
  peer.was_current = peer.is_current(local_);
  advance_commit();
}

void Leadership::on_restarted(CopyId copy) {
  Follower& peer = follower(copy);
  peer.feeder.start_over();
  peer.latest = {};
  peer.counted = 0;
  peer.caught_up_at = long_ago;
  peer.was_current = false;
}

void Leadership::feed_after(CopyId copy, Position end) {
  if (end != end_of(local_.log())) follower(copy).feeder.resend_after(end);
}

void Leadership::suspect(CopyId copy) { follower(copy).feeder.suspect(); }

void Leadership::advance_commit() {
  Index highest = local_.log().synced();
  Index on_two_disks = 0;
  for (const Follower& peer : followers_) {
    on_two_disks = std::max(on_two_disks, std::min(highest, peer.counted));
    highest = std::max(highest, peer.counted);
  }
  // An entry of an earlier term can still be overwritten while it is on two disks.
  if (on_two_disks > local_.committed() && local_.log().term_at(on_two_disks) == local_.term()) {
    local_.commit(on_two_disks);
  }
}

/// Packets are what a small node is short of. So while all that is awaited is a second holder, and the
/// quickest follower stays quick, the other gets its entries together, in place of its heartbeats.
bool Leadership::one_follower_will_do() {
  const Awaiting awaiting = local_.awaiting();
  unheld_since_ = held() < awaiting.receipt ? std::min(unheld_since_, local_.now()) : forever;
  if (quickest_ == none || succession_.handing_over_to() || awaiting.receipt <= awaiting.sync ||
      awaiting.sync > local_.committed())
    return false;
  if (!std::ranges::all_of(followers_, [this](const Follower& peer) { return peer.is_current(local_); }))
    return false;
  const Duration heartbeat = local_.settings().heartbeat;
  const Duration patience = std::clamp(usual_wait_ * 3 / 2, heartbeat / 4, heartbeat / 2);
  return unheld_since_ == forever || !local_.due(unheld_since_ + patience);
}

bool Leadership::is_needed(const Follower& peer) const {
  return succession_.handing_over_to() || std::ranges::none_of(followers_, [&](const Follower& other) {
           return other.id != peer.id && other.is_current(local_);
         });
}

bool Leadership::catch_up(const Quantum& quantum) {
  bool sent = false;
  for (Follower& peer : followers_) sent |= peer.feeder.catch_up(quantum);
  return sent;
}

bool Leadership::poll(bool retiring) {
  if (local_.due(supported_at_ + cut_off_after * local_.settings().election_timeout)) return false;
  advance_commit();
  if (!local_.settings().pinned) succession_.poll(retiring);
  const bool thrifty = one_follower_will_do();
  for (Follower& peer : followers_) {
    peer.feeder.set_heir(heir());
    const bool can_wait = thrifty && peer.id != quickest_ && peer.id != heir();
    if (!can_wait || local_.due(peer.feeder.next_word_at())) peer.feeder.poll(is_needed(peer));
  }
  return true;
}

bool Leadership::accepts_proposals() const {
  return !succession_.handing_over_to() && local_.unsynced_bytes() < max_leader_unsynced_bytes;
}

Status Leadership::status() const {
  Status status{Role::leader, 1, {}};
  for (const Follower& peer : followers_) {
    if (local_.limps(peer.id)) status.limping.push_back(peer.id);
    if (peer.is_current(local_)) {
      ++status.current_copies;
    } else {
      status.behind.push_back(peer.id);
    }
  }
  if (const std::optional<CopyId> successor = succession_.handing_over_to()) {
    status.detail = fmt::format("handing over to {}", local_.name_of(*successor));
  } else if (!local_.has_room()) {
    status.detail = local_.log().disk_full() ? "its disk is full" : "its disk is far behind";
  }
  return status;
}

}  // namespace tw::replication
