#include "shard/move/mover.hpp"

#include "model/node_map.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

using replication::CopyId;

/// Invitations go out for this long before a copy moves, since the first may only set off a call.
constexpr Duration offer_lasts = std::chrono::seconds{1};
/// Ample for the few syncs that it takes.
constexpr Duration change_of_hands = std::chrono::milliseconds{400};

}  // namespace

void Mover::on_offer(WorkerAddress from, const Offer& offer) {
  const Duration now = copy_.monotonic();
  Offered& offered = offers_.try_emplace(from, Offered{.since = now}).first->second;
  offered.copies = offer.copies;
  offered.last = now;
}

void Mover::on_request(WorkerAddress from, const FillRequest& request) {
  if (!consensus_.leading() || request.copy >= copy_.spec.copies.size() || home_of(request.copy) != from ||
      !may_hold(request.copy, from))
    return;
  if (!filler_) filler_.emplace(copy_, request.copy, from);
  if (filler_->home() == from) filler_->on_request(request.after, consensus_.committed());
}

std::optional<history::Move> Mover::inspect(Duration now, const replication::Status& status,
                                            std::uint64_t stored_bytes) {
  using Cause = history::Move::Cause;
  stored_bytes_ = stored_bytes;
  lacks_offers_ = false;
  std::erase_if(offers_, [&](const auto& offer) { return now - offer.second.last > offer_lasts; });
  const bool leads = status.role == replication::Role::leader;
  if (filler_ && !(leads && filler_->is_heard() && home_of(filler_->copy()) == filler_->home() &&
                   may_hold(filler_->copy(), filler_->home())))
    filler_.reset();
  steps_aside_ = steps_aside_ && filler_;
  if (copy_.options.lodging == nullptr || !leads) return std::nullopt;
  for (const auto& [copy, silence, is_vacant] : status.absences) {
    if (!is_vacant || !filler_ || filler_->copy() != copy) continue;
    filler_.reset();
    return move(copy, home_of(copy), has_new_home(copy) ? Cause::new_home : Cause::node_back);
  }
  if (is_urgent(now)) return std::nullopt;
  for (const replication::Absence absence : status.absences) {
    if (std::optional<history::Move> made = fill(absence, now)) return made;
  }
  if (!status.vacancy()) send_home(status, now);
  return std::nullopt;
}

WorkerAddress Mover::home_of(CopyId copy) const {
  return copy_.sites.goals_from(copy_.spec.copies, copy_.options.lodging->nodes().cluster())[copy];
}

bool Mover::may_hold(CopyId copy, WorkerAddress worker) const {
  const Cluster& cluster = copy_.options.lodging->nodes().cluster();
  const std::vector<WorkerAddress>& holders = copy_.spec.copies;
  std::vector<NodeId> others;
  for (CopyId other = 0; other < holders.size(); ++other) {
    if (holders[other].node >= cluster.nodes.size()) return false;  // Its list of nodes is out of date.
    if (other != copy) others.push_back(holders[other].node);
  }
  return worker != holders[copy] && fits_beside(cluster, worker.node, others);
}

std::vector<WorkerAddress> Mover::candidates_for(CopyId copy) const {
  std::vector<WorkerAddress> all = copy_.sites.spares;
  all.insert(all.begin(), copy_.sites.homes.begin(), copy_.sites.homes.end());
  std::erase_if(all, [&](WorkerAddress worker) { return !may_hold(copy, worker); });
  return all;
}

std::optional<history::Move> Mover::fill(replication::Absence absence, Duration now) {
  // A new federation's nodes are started one by one, and have until just before its first tag.
  if (copy_.clock.local() < -copy_.options.repair_after && !has_new_home(absence.copy)) return std::nullopt;
  const WorkerAddress home = home_of(absence.copy);
  // The shards of one node take turns, so that they do not all fill at once, and each offer counts those
  // before.
  constexpr std::uint32_t turns = 8;
  const Duration patience =
      (has_new_home(absence.copy) ? copy_.options.vacate_after : copy_.options.repair_after) +
      copy_.spec.id % turns * copy_.options.repair_after / 30;
  if (absence.silence < patience - offer_lasts) return std::nullopt;
  std::vector<WorkerAddress> candidates = candidates_for(absence.copy);
  for (const WorkerAddress worker : candidates) invite(worker);
  if (absence.silence < patience) return std::nullopt;
  // The home may only be slower to answer than a spare.
  const auto is_fresh = [now](const auto& offer) { return now - offer.second.since < 2 * offer_lasts; };
  if (has_new_home(absence.copy) && !offers_.contains(home) && std::ranges::all_of(offers_, is_fresh))
    return std::nullopt;
  const bool had_any = !candidates.empty();
  std::erase_if(candidates, [&](WorkerAddress worker) { return !offers_.contains(worker); });
  lacks_offers_ |= had_any && candidates.empty();
  if (candidates.empty()) return std::nullopt;
  if (!absence.is_vacant) {
    consensus_.evict(absence.copy);
    return std::nullopt;
  }
  const auto burden = [&](WorkerAddress worker) { return worker == home ? 0 : offers_.at(worker).copies; };
  return move(absence.copy, std::ranges::min(candidates, {}, burden), history::Move::Cause::silence);
}

bool Mover::has_new_home(CopyId copy) const {
  const NodeId holder = copy_.spec.copies[copy].node;
  return std::ranges::count(copy_.sites.left, holder) > 0 ||
         std::ranges::count(copy_.options.lodging->nodes().list().retired, holder) > 0;
}

// A node that has been away may soon fail again. A new one needs only a moment, for clients to hear of it.
bool Mover::is_home_ready(CopyId copy, Duration now) const {
  const auto offer = offers_.find(home_of(copy));
  const Duration trial = has_new_home(copy) ? copy_.options.repair_after / 8 : 2 * copy_.options.repair_after;
  return offer != offers_.end() && now - offer->second.since >= trial;
}

void Mover::send_home(const replication::Status& status, Duration now) {
  if (std::ranges::is_permutation(copy_.spec.copies, copy_.sites.homes)) return;
  CopyId next = filler_ ? filler_->copy() : none;
  for (CopyId copy = 0; copy < copy_.spec.copies.size(); ++copy) {
    if (!status.can_spare(copy) || !may_hold(copy, home_of(copy))) continue;
    if (next == none && is_home_ready(copy, now)) next = copy;
    invite(home_of(copy), copy == next ? copy : none);
  }
  if (!filler_ || !filler_->is_level() || !status.can_spare(next)) return;
  steps_aside_ = next == copy_.options.copy;
  if (steps_aside_) return;
  consensus_.evict(next);
  urgent_until_ = now + change_of_hands;
}

void Mover::invite(WorkerAddress worker, CopyId to_fill) {
  const Lodging& lodging = *copy_.options.lodging;
  send_move(copy_.network, worker, copy_.spec.id,
            Invitation{lodging.arithmetic(), stored_bytes_, lodging.nodes().list().version, to_fill});
}

history::Move Mover::move(CopyId copy, WorkerAddress to, history::Move::Cause cause) {
  const NodeId from = copy_.spec.copies[copy].node;
  consensus_.name_holder(copy, copy_.as_holder(copy, to));
  offers_.erase(to);
  urgent_until_ = copy_.monotonic() + change_of_hands;
  return {from, to.node, cause};
}

}  // namespace tw::shard
