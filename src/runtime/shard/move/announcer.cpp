#include "shard/move/announcer.hpp"

#include "model/spares.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_announcements = std::chrono::seconds{1};
/// Once all copies are back. Whoever misses that goes on asking the planned holders too.
constexpr Duration last_announcements = std::chrono::seconds{10};

}  // namespace

void Announcer::on_connected(WorkerAddress peer) {
  if (audience_.contains(peer)) send_move(copy_.network, peer, copy_.spec.id, told_);
}

std::set<WorkerAddress> Announcer::all_concerned() const {
  std::set<WorkerAddress> all;
  const auto add = [&](const std::vector<WorkerAddress>& planned) {
    for (const WorkerAddress worker : possible_holders(copy_.options.lodging->cluster(), planned))
      all.insert(worker);
  };
  add(copy_.planned.copies);
  for (const OutboundLinkSpec& link : copy_.planned.outbound) add(link.copies);
  for (const InboundLinkSpec& link : copy_.planned.inbound) add(link.copies);
  return all;
}

void Announcer::poll(Duration now, bool has_joined, bool leads) {
  if (copy_.options.lodging == nullptr || !copy_.log.settled()) return;
  const Places& places = copy_.log.ballot().places;
  const bool is_news = std::exchange(led_, leads) != leads || !have_same_holders(places, told_.places);
  if (has_moved(places) || has_moved(told_.places)) tell_until_ = now + last_announcements;
  told_ = {places, has_joined};
  std::set<WorkerAddress> hearers = std::exchange(astray_, {});
  if (now > tell_until_) {
    audience_.clear();
  } else if (is_news || now >= tell_at_) {
    audience_ = leads ? all_concerned() : std::set(copy_.spec.copies.begin(), copy_.spec.copies.end());
    hearers.insert(audience_.begin(), audience_.end());
    tell_at_ = now + between_announcements;
  }
  for (const WorkerAddress worker : hearers) send_move(copy_.network, worker, copy_.spec.id, told_);
}

}  // namespace tw::shard
