#include "shard/move/mover.hpp"

#include "model/spares.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

using replication::CopyId;

/// Invitations go out for this long before a copy moves, since the first may only set off a call.
constexpr Duration offer_lasts = std::chrono::seconds{1};

}  // namespace

void Mover::on_offer(WorkerAddress from, const Offer& offer) {
  const Duration now = copy_.monotonic();
  Offered& offered = offers_.try_emplace(from, Offered{.since = now}).first->second;
  offered.copies = offer.copies;
  offered.last = now;
}

std::optional<history::Move> Mover::inspect(Duration now, const replication::Status& status,
                                            std::uint64_t stored_bytes) {
  stored_bytes_ = stored_bytes;
  steps_aside_ = lacks_offers_ = false;
  std::erase_if(offers_, [&](const auto& offer) { return now - offer.second.last > offer_lasts; });
  if (copy_.options.lodging == nullptr || status.role != replication::Role::leader) return std::nullopt;
  if (status.vacancy) return fill(*status.vacancy, now);
  if (status.current_copies == copy_.spec.copies.size()) send_home(now);
  return std::nullopt;
}

bool Mover::may_hold(CopyId copy, WorkerAddress worker) const {
  const Cluster& cluster = copy_.options.lodging->cluster();
  const std::vector<WorkerAddress>& holders = copy_.spec.copies;
  for (CopyId other = 0; other < holders.size(); ++other) {
    if (other != copy && !cluster.may_share_a_shard(worker.node, holders[other].node)) return false;
  }
  return worker != holders[copy];
}

// Its planned worker comes first.
std::vector<WorkerAddress> Mover::candidates_for(CopyId copy) const {
  std::vector<WorkerAddress> all = spares_of(copy_.options.lodging->cluster(), copy_.planned.copies);
  all.insert(all.begin(), copy_.planned.copies[copy]);
  std::erase_if(all, [&](WorkerAddress worker) { return !may_hold(copy, worker); });
  return all;
}

std::optional<history::Move> Mover::fill(replication::Vacancy vacancy, Duration now) {
  const WorkerAddress home = copy_.planned.copies[vacancy.copy];
  if (std::exchange(evicted_, std::nullopt) == vacancy.copy && is_home_ready(vacancy.copy, now))
    return move(vacancy.copy, home, history::Move::Cause::node_back);
  // The shards of one node take turns, so that they do not all fill at once, and each offer counts those
  // before.
  constexpr std::uint32_t turns = 8;
  const Duration patience =
      copy_.options.repair_after + copy_.spec.id % turns * copy_.options.repair_after / 30;
  if (vacancy.silence < patience - offer_lasts) return std::nullopt;
  std::vector<WorkerAddress> candidates = candidates_for(vacancy.copy);
  for (const WorkerAddress worker : candidates) invite(worker);
  if (vacancy.silence < patience) return std::nullopt;
  const bool had_any = !candidates.empty();
  std::erase_if(candidates, [&](WorkerAddress worker) { return !offers_.contains(worker); });
  lacks_offers_ = had_any && candidates.empty();
  if (candidates.empty()) return std::nullopt;
  const auto burden = [&](WorkerAddress worker) { return worker == home ? 0 : offers_.at(worker).copies; };
  return move(vacancy.copy, std::ranges::min(candidates, {}, burden), history::Move::Cause::silence);
}

bool Mover::is_home_ready(CopyId copy, Duration now) const {
  const WorkerAddress home = copy_.planned.copies[copy];
  const auto offer = offers_.find(home);
  return offer != offers_.end() && now - offer->second.since >= 2 * copy_.options.repair_after &&
         may_hold(copy, home);
}

void Mover::send_home(Duration now) {
  evicted_.reset();
  for (CopyId copy = 0; copy < copy_.spec.copies.size(); ++copy) {
    if (!may_hold(copy, copy_.planned.copies[copy])) continue;
    invite(copy_.planned.copies[copy]);
    if (evicted_ || !is_home_ready(copy, now)) continue;
    if (copy_.spec.copies[copy] == copy_.self) {
      steps_aside_ = true;
    } else {
      consensus_.evict(copy);
      evicted_ = copy;
    }
  }
}

void Mover::invite(WorkerAddress worker) {
  send_move(copy_.network, worker, copy_.spec.id,
            Invitation{copy_.options.lodging->arithmetic(), stored_bytes_});
}

history::Move Mover::move(CopyId copy, WorkerAddress to, history::Move::Cause cause) {
  const NodeId from = copy_.spec.copies[copy].node;
  consensus_.name_holder(to == copy_.planned.copies[copy] ? Holder{} : to);
  offers_.erase(to);
  return {from, to.node, cause};
}

}  // namespace tw::shard
