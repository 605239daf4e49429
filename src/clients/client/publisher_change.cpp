#include <set>

#include "client/known_names.hpp"
#include "client/session_publisher.hpp"
#include "model/session_homes.hpp"

namespace tw::client {
namespace {

bool has_port(Hub& hub, const std::string& name) {
  try {
    return !hub.find_ports(protocol::FindPorts{{name}}, nullptr, {}).ports.empty();
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError&) {
    if (hub.is_outdated()) throw;
    return false;
  }
}

}  // namespace

void SessionPublisher::outlast_changes(Duration since) {
  const std::scoped_lock lock(mutex_);
  outlasts_changes_ = true;
  epoch_ = EpochChoice{created_at_ = since};
}

std::vector<RawPort> SessionPublisher::open_ports(const std::string& pattern, const Schema* expected,
                                                  const Facts& facts) {
  while (true) {
    Hub& hub = *hub_;
    try {
      return take_on(hub.find_ports(protocol::FindPorts{{pattern}}, expected, facts), facts);
    } catch (const ClientError&) {
      if (!hub.is_outdated()) throw;
      std::unique_lock lock = enter();
      if (&*hub_ == &hub && !begin_to_cross()) throw;
      if (!hub.within_timeout(changed_, lock, [&] { return &*hub_ != &hub || failure_; }))
        throw Unavailable("the federation has just changed");
      if (&*hub_ == &hub) std::rethrow_exception(failure_);
    }
  }
}

bool SessionPublisher::begin_to_cross() {
  // A relay's owner has chosen its shard.
  const bool is_bound = only_shard_ && !(outlasts_changes_ && lanes_.at(*only_shard_).outbox.ever_opened());
  const bool is_over =
      means_to_close_ ? find_lane(std::mem_fn(&SessionLane::failure)) != nullptr : failure_ || closing_;
  if (is_bound || is_over) return false;
  if (std::exchange(is_crossing_, true)) return true;
  crossing_ = keep_trying([this] { return hub_->with_current([this](Hub& hub) { return cross(hub); }); },
                          [this](const std::string& cause) {
                            const std::scoped_lock held(mutex_);
                            for (auto& [shard, lane] : lanes_) break_session(lane, cause);
                            if (!failure_) failure_ = std::make_exception_ptr(ClientError(cause));
                            changed_.notify_all();
                          });
  return true;
}

bool SessionPublisher::cross(Hub& successor) {
  const protocol::GenerationEnded change = successor.end_of(hub_->topology().generation, session_);
  if (hub_->run([&] { return close_by(change); })) return true;
  protocol::Ports found;
  try {
    found = find_routes(successor);
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError&) {
    forget_removed_seats(successor);
    found = find_routes(successor);
  }
  const auto move = [&] {
    if (std::ranges::count(routes_, false, &Route::is_removed) != std::ssize(found.ports)) return false;
    settle_by(change);
    move_lanes(successor, found);
    return true;
  };
  try {
    return hub_->run(move);
  } catch (const OtherType& error) {
    refuse_type(successor, error.port, error.what());
  }
}

protocol::Ports SessionPublisher::find_routes(Hub& successor) const {
  protocol::FindPorts names;
  std::vector<std::shared_ptr<PortType>> types;
  for (const std::scoped_lock lock(mutex_); const Route& route : routes_) {
    if (route.is_removed) continue;
    names.patterns.push_back(route.name);
    types.push_back(route.type);
  }
  protocol::Ports found = successor.find_ports(names, nullptr, {});
  if (found.ports.size() != names.patterns.size()) throw ClientError(outdated_client);
  for (std::size_t each = 0; each < types.size(); ++each) {
    if (types[each]->needs_all_names(found, found.ports[each])) return require_all_names(successor, names);
  }
  return found;
}

void SessionPublisher::forget_removed_seats(Hub& successor) {
  std::set<std::string> names;
  for (const std::scoped_lock lock(mutex_); const Route& route : routes_) {
    if (route.tenure && !route.is_removed) names.insert(route.name);
  }
  std::erase_if(names, [&](const std::string& name) { return has_port(successor, name); });
  hub_->run([&] {
    const std::scoped_lock lock(mutex_);
    for (Route& route : routes_) route.is_removed |= route.tenure && names.contains(route.name);
  });
}

bool SessionPublisher::close_by(const protocol::GenerationEnded& change) {
  const std::scoped_lock lock(mutex_);
  const bool is_gone = home_shard_ ? std::ranges::count(change.sessions, *home_shard_,
                                                        &protocol::GenerationEnded::Session::shard) == 0
                                   : protocol::is_nameless(session_);
  if (!closing_ || !(is_gone || (home_ != nullptr && home_->closed))) return false;
  for (auto& [shard, lane] : lanes_) lane.closed = true;
  changed_.notify_all();
  return true;
}

void SessionPublisher::settle_by(const protocol::GenerationEnded& change) {
  for (auto& [shard, lane] : lanes_) {
    std::unique_lock lock(mutex_);
    const auto told = std::ranges::find(change.sessions, shard, &protocol::GenerationEnded::Session::shard);
    // Its successor's count would pass for its own.
    if (lane.outbox.ever_opened() && told != change.sessions.end() && told->holder != holder_)
      throw ClientError(fmt::format("another client has opened session \"{}\"", session_));
    // A shard forgets a nameless session that is idle.
    if (lane.outbox.ever_opened() && (home_shard_ || lane.outbox.oldest()))
      lane.outbox.opened(told == change.sessions.end() ? 0 : told->saved);
    lane.open = false;
    do {
      lock.unlock();
      pump(lane, true);
      lock.lock();
    } while (lane.outbox.owes_receipts());
    was_carried_ = was_carried_ || lane.outbox.ever_opened();
  }
}

void SessionPublisher::move_lanes(Hub& successor, const protocol::Ports& found) {
  const std::scoped_lock lock(mutex_);
  std::vector<Route*> routes;
  for (Route& route : routes_) {
    if (!route.is_removed) {
      routes.push_back(&route);
    } else if (const auto oldest = route.lane->outbox.oldest(); oldest && *oldest <= route.last_number) {
      throw ClientError(
          fmt::format("a change has removed {}, which had not saved all that it was sent", route.name));
    }
  }
  for (std::size_t each = 0; each < routes.size(); ++each) {
    const protocol::PortEntry& port = found.ports[each];
    if (port.name != routes[each]->name ||
        port.ingress !=
            (routes[each]->client_tags ? protocol::Ingress::client_tags : protocol::Ingress::stamped))
      throw ClientError(routes[each]->name + " has changed since this client connected");
    routes[each]->type->require_alike(found, port);
  }
  const auto types = std::make_shared<const PortType::Found>(found, Facts{});
  hub_.move_to(successor);
  auto& former = former_lanes_.emplace_back(std::exchange(lanes_, {}));
  if (std::exchange(only_shard_, std::nullopt)) {
    session_ = unique_session_name();
    home_shard_.reset();
  }
  if (home_shard_) home_shard_ = home_of_session(session_, successor.topology().session_homes);
  home_ = nullptr;
  epoch_ = EpochChoice{created_at_};
  birth_ = 0;
  if (means_to_close_) closing_ = false;
  awaiting_home_.clear();
  go_home();
  std::map<std::pair<const SessionLane*, std::uint32_t>, const Route*> moved;
  for (std::size_t each = 0; each < routes.size(); ++each) {
    Route& route = *routes[each];
    moved[{route.lane, route.federate}] = &route;
    SessionLane& lane = lane_of(found.ports[each].shard);
    lane.outbox.take_over_port(found.ports[each].federate, route.lane->outbox, route.federate);
    route.type->learn(types, found.ports[each].schema);
    route.enumerators.reset();
    route.stale_after = stale_after_of(found.ports[each]);
    route.lane = &lane;
    route.federate = found.ports[each].federate;
  }
  for (auto& each : former) {
    SessionLane& lane = each.second;
    lane.outbox.hand_over([&](protocol::ItemView& item, Duration& stale_at) -> Outbox& {
      const Route& route = *moved.at({&lane, item.federate});
      item.federate = route.federate;
      if (route.stale_after == forever) stale_at = forever;
      return route.lane->outbox;
    });
    lane.link.reset();
    ++lane.progress;
  }
  is_crossing_ = false;
  changed_.notify_all();
}

}  // namespace tw::client
