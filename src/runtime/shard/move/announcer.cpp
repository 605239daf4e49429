#include "shard/move/announcer.hpp"

#include "link/search.hpp"
#include "model/node_map.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_announcements = std::chrono::seconds{1};
/// Once all copies are at home. Whoever misses that goes on asking the homes too.
constexpr Duration last_announcements = std::chrono::seconds{10};
/// Two leaders have found each other by then, unless both are away from their homes.
constexpr Duration before_search = std::chrono::seconds{1};

}  // namespace

void Announcer::on_connected(WorkerAddress peer) {
  if (audience_.contains(peer)) send_move(copy_.network, peer, copy_.spec.id, told_);
}

std::set<WorkerAddress> Announcer::copies_and_homes() const {
  std::set<WorkerAddress> all{copy_.spec.copies.begin(), copy_.spec.copies.end()};
  all.insert(copy_.sites.homes.begin(), copy_.sites.homes.end());
  return all;
}

std::set<WorkerAddress> Announcer::all_concerned(Duration now) const {
  std::set<WorkerAddress> all = copies_and_homes();
  const auto add = [&](const std::vector<WorkerAddress>& more) { all.insert(more.begin(), more.end()); };
  add(copy_.sites.all());
  for (const OutboundLinkSpec& out : copy_.spec.outbound) {
    if (!link::calls_one_copy(out)) add(out.copies);
  }
  for (const InboundLinkSpec& in : copy_.spec.inbound) {
    if (!link::calls_one_copy(copy_.spec)) add(in.copies);
  }
  const auto search = [&](ShardId shard, const std::vector<WorkerAddress>& planned) {
    const auto since = unheard_since_.find(shard);
    if (since != unheard_since_.end() && now - since->second >= before_search)
      add(copy_.options.lodging->nodes().sites_of(shard, planned).all());
  };
  for (const OutboundLinkSpec& out : copy_.planned.outbound) search(out.to, out.copies);
  for (const InboundLinkSpec& in : copy_.planned.inbound) search(in.from, in.copies);
  return all;
}

void Announcer::poll(Duration now, bool has_joined, bool leads, const std::vector<ShardId>& unheard) {
  if (copy_.options.lodging == nullptr || !copy_.log.settled()) return;
  std::erase_if(unheard_since_,
                [&](const auto& each) { return std::ranges::count(unheard, each.first) == 0; });
  for (const ShardId shard : unheard) unheard_since_.try_emplace(shard, now);
  const Places& places = copy_.log.ballot().places;
  const bool has_new_holder = !have_same_holders(places, told_.places);
  const bool is_news = std::exchange(led_, leads) != leads || has_new_holder;
  if (has_new_holder || !std::ranges::is_permutation(copy_.spec.copies, copy_.sites.homes))
    tell_until_ = now + last_announcements;
  told_ = {places, has_joined};
  std::set<WorkerAddress> hearers = std::exchange(astray_, {});
  // A replaced disk has only its planned copies, until it is told of the others.
  if (now > tell_until_ && !has_moved(places)) {
    audience_.clear();
  } else if (is_news || now >= tell_at_) {
    audience_ = leads && now <= tell_until_ ? all_concerned(now) : copies_and_homes();
    hearers.insert(audience_.begin(), audience_.end());
    tell_at_ = now + between_announcements;
  }
  for (const WorkerAddress worker : hearers) send_move(copy_.network, worker, copy_.spec.id, told_);
}

}  // namespace tw::shard
