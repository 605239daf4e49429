#include "shard/serve/session_shares.hpp"

#include <algorithm>

#include "protocol/client_messages.hpp"

namespace tw::shard {
namespace {

std::size_t places_of(const history::Session& session) {
  return session.ports.size() + session.shards.size() + SessionShares::places_for(session.queues);
}

std::size_t room(std::size_t held, std::size_t by_all, std::size_t most) {
  return most - std::min(most, (held + by_all + 1) / 2);
}

}  // namespace

std::size_t SessionShares::places_for(const std::vector<history::BrokerQueue>& queues) {
  constexpr std::size_t place_bytes = 64;
  std::size_t places = 0;
  for (const history::BrokerQueue& queue : queues) {
    places += 1 + queue.name.size() / place_bytes;
    for (const std::string& filter : queue.filters) places += 1 + filter.size() / place_bytes;
  }
  return places;
}

bool SessionShares::is_lasting(const history::Session& session) {
  return !protocol::is_nameless(session.name) && (session.saved > 0 || places_of(session) > 0);
}

void SessionShares::add(const history::Session& session) {
  Owner& owner = owners_[session.owner];
  owner.places += places_of(session);
  all_.places += places_of(session);
  if (is_lasting(session)) {
    ++owner.lasting;
    ++all_.lasting;
  } else {
    owner.fleeting.insert(session.name);
    ++all_.fleeting;
  }
}

void SessionShares::remove(const history::Session& session) {
  Owner& owner = owners_.at(session.owner);
  owner.places -= places_of(session);
  all_.places -= places_of(session);
  if (is_lasting(session)) {
    --owner.lasting;
    --all_.lasting;
  } else {
    owner.fleeting.erase(session.name);
    --all_.fleeting;
  }
}

void SessionShares::add_places(const std::string& owner, std::size_t places) {
  owners_.at(owner).places += places;
  all_.places += places;
}

SessionShares::Share SessionShares::held_by(const std::string& owner) const {
  const auto found = owners_.find(owner);
  if (found == owners_.end()) return {};
  return {found->second.fleeting.size(), found->second.lasting, found->second.places};
}

SessionShares::Share SessionShares::room_for(const std::string& owner) const {
  const Share held = held_by(owner);
  // Earlier releases had no owners and no such limit. What they left counts as one full share at most.
  const std::size_t ownerless = held_by("").places;
  const std::size_t places = all_.places - (ownerless - std::min(ownerless, max_places));
  return {room(held.fleeting, all_.fleeting, max_sessions), room(held.lasting, all_.lasting, max_sessions),
          room(held.places, places, max_places)};
}

const std::set<std::string>& SessionShares::fleeting_of(const std::string& owner) const {
  static const std::set<std::string> nothing;
  const auto found = owners_.find(owner);
  return found == owners_.end() ? nothing : found->second.fleeting;
}

}  // namespace tw::shard
