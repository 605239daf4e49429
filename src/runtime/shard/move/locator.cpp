#include "shard/move/locator.hpp"

#include "model/node_map.hpp"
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
  lodgers_[planned.id] = {&planned, !is_held, is_held && fills_first(planned.id)};
  watch(planned.id, planned.copies);
  for (const OutboundLinkSpec& link : planned.outbound) watch(link.to, link.copies);
  for (const InboundLinkSpec& link : planned.inbound) watch(link.from, link.copies);
}

bool Locator::hear(ShardId shard, const Whereabouts& news) {
  const auto known = known_.find(shard);
  if (known == known_.end()) return false;
  if (known->second.planned.size() < movable_copies || !replication::are_possible(news.places))
    throw DecodeError("a copy cannot have moved there");
  Places& places = known->second.places;
  if (!news.is_sure) return false;
  const Places before = std::exchange(places, later_of(places, news.places));
  return before != places;
}

Sites Locator::sites_of(ShardId shard) const {
  return lodging_.nodes().sites_of(shard, known_.at(shard).planned);
}

std::vector<WorkerAddress> Locator::likely_holders(ShardId shard) const {
  const auto& [planned, places] = known_.at(shard);
  std::vector<WorkerAddress> all = sites_of(shard).homes;
  for (std::size_t copy = 0; copy < planned.size(); ++copy) {
    const WorkerAddress holder = holder_of(planned, places, copy);
    if (places[copy].start != 0 && std::ranges::count(all, holder) == 0) all.push_back(holder);
  }
  return all;
}

std::uint32_t Locator::named_copy(ShardId shard, const Places& news) const {
  const std::vector<WorkerAddress>& planned = known_.at(shard).planned;
  const Places places = later_of(places_of(shard), news);
  for (std::uint32_t copy = 0; copy < planned.size(); ++copy) {
    if (places[copy].start != 0 && holder_of(planned, places, copy) == self_) return copy;
  }
  return none;
}

void Locator::take_if_named(ShardId shard, const Places& news) {
  const auto lodger = lodgers_.find(shard);
  const std::uint32_t copy = lodger == lodgers_.end() ? none : named_copy(shard, news);
  if (copy == none) return;
  lodger->second.fills_first = false;
  if (std::exchange(lodger->second.is_absent, false)) lodging_.take(*lodger->second.planned, copy);
}

void Locator::answer(WorkerAddress from, ShardId shard, const Invitation& invitation, std::size_t copies) {
  if (!may_hold(shard) || !lodgers_.at(shard).is_absent ||
      invitation.nodes_version != lodging_.nodes().list().version ||
      !invitation.arithmetic.differences_from(lodging_.arithmetic()).empty() ||
      lodging_.free_bytes() / 2 <= invitation.stored_bytes + least_free_bytes / 2)
    return;
  // One at a time, so that a new node does not take all its copies at once.
  const bool is_busy =
      std::ranges::any_of(lodgers_, [](const auto& each) { return each.second.fills_first; });
  Lodger& lodger = lodgers_.at(shard);
  if (is_busy || invitation.to_fill >= lodger.planned->copies.size())
    return send_move(network_, from, shard, Offer{copies});
  lodger = {.planned = lodger.planned, .fills_first = true};
  lodging_.take(*lodger.planned, invitation.to_fill);
}

std::optional<Bytes> Locator::redirection(ShardId shard) const {
  if (!may_hold(shard) || likely_holders(shard).size() <= known_.at(shard).planned.size())
    return std::nullopt;
  return to_other_copy(Envelope::Kind::move, shard, MoveMessage{Whereabouts{places_of(shard), true}});
}

}  // namespace tw::shard
