#include "shard/move/locator.hpp"

#include "model/spares.hpp"
#include "replication/messages.hpp"

namespace tw::shard {
namespace {

/// Beside twice the log that it is to take.
constexpr std::uint64_t least_free_bytes = std::uint64_t{256} << 20U;

}  // namespace

void Locator::watch(ShardId shard, const std::vector<WorkerAddress>& planned) {
  known_.try_emplace(shard, Known{planned});
}

void Locator::watch(const ShardSpec& planned, bool is_held) {
  lodgers_[planned.id] = {&planned, !is_held};
  watch(planned.id, planned.copies);
  for (const OutboundLinkSpec& link : planned.outbound) watch(link.to, link.copies);
  for (const InboundLinkSpec& link : planned.inbound) watch(link.from, link.copies);
}

bool Locator::hear(ShardId shard, const Whereabouts& news) {
  const auto known = known_.find(shard);
  if (known == known_.end()) return false;
  const std::vector<WorkerAddress> spares = spares_of(lodging_.cluster(), known->second.planned);
  const auto is_stranger = [&](const Place& place) {
    return place.holder && std::ranges::count(spares, *place.holder) == 0;
  };
  if (spares.empty() || !replication::are_possible(news.places) ||
      std::ranges::any_of(news.places, is_stranger))
    throw DecodeError("a copy cannot have moved there");
  Places& places = known->second.places;
  if (!news.is_sure) return false;
  const Places before = std::exchange(places, later_of(places, news.places));
  return before != places;
}

void Locator::take_if_named(ShardId shard, const Places& news) {
  const auto lodger = lodgers_.find(shard);
  if (lodger == lodgers_.end() || !lodger->second.is_absent) return;
  const ShardSpec& planned = *lodger->second.planned;
  const Places places = later_of(places_of(shard), news);
  for (std::uint32_t copy = 0; copy < planned.copies.size(); ++copy) {
    if (places[copy].start == 0 || holder_of(planned.copies, places, copy) != self_) continue;
    lodger->second.is_absent = false;
    return lodging_.take(planned, copy);
  }
}

void Locator::answer(WorkerAddress from, ShardId shard, const Invitation& invitation, std::size_t copies) {
  if (may_hold(shard) && lodgers_.at(shard).is_absent &&
      invitation.arithmetic.differences_from(lodging_.arithmetic()).empty() &&
      lodging_.free_bytes() / 2 > invitation.stored_bytes + least_free_bytes / 2)
    send_move(network_, from, shard, Offer{copies});
}

void Locator::redirect(WorkerAddress from, ShardId shard) {
  if (may_hold(shard) && has_moved(places_of(shard)))
    send_move(network_, from, shard, Whereabouts{places_of(shard), true});
}

}  // namespace tw::shard
