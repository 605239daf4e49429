#include <set>

#include "change/crossing.hpp"
#include "model/session_homes.hpp"
#include "model/subscribers.hpp"
#include "protocol/client_messages.hpp"
#include "shard/recover/tables.hpp"

namespace tw::change {
namespace {

using SessionsByShard = std::vector<std::map<std::string, history::Session>>;

/// The sessions that stand, as their homes have them. One with another birth is left over from a closing.
std::map<std::string_view, history::Session> sessions_at_home(const Crossing& crossing) {
  const std::vector<ShardId> homes = session_homes(crossing.before.plan());
  std::map<std::string_view, history::Session> standing;
  for (const SavedShard& shard : crossing.still.shards) {
    for (const history::Session& session : shard.tables.sessions) {
      if (home_of_session(session.name, homes) == shard.id) standing[session.name] = session;
    }
  }
  return standing;
}

void list_at_homes(SessionsByShard& by_shard, const Plan& plan) {
  const std::vector<ShardId> homes = session_homes(plan);
  for (ShardId shard = 0; shard < by_shard.size(); ++shard) {
    for (const auto& [name, session] : by_shard[shard]) {
      const ShardId home = home_of_session(name, homes).value_or(shard);
      if (home == shard || protocol::is_of_spool(name)) continue;
      by_shard[home][name].name = name;
      by_shard[home][name].owner = session.owner;
      by_shard[home][name].shards.push_back(shard);
    }
  }
}

/// Any shard may now have the ports that a bridge's queues were for, so each gets all that any has listed.
void carry_queues(const Crossing& crossing, SessionsByShard& by_shard) {
  std::map<std::string, history::Session> bridges;
  for (const SavedShard& shard : crossing.still.shards) {
    for (const history::Session& session : shard.tables.sessions) {
      for (const history::BrokerQueue& queue : session.queues) {
        history::Session& bridge = bridges[session.name];
        bridge.owner = session.owner;
        const auto known = std::ranges::find(bridge.queues, queue.name, &history::BrokerQueue::name);
        known == bridge.queues.end() ? bridge.queues.push_back(queue) : known->include(queue);
      }
    }
  }
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    if (!has_ingress(shard)) continue;
    for (const auto& [name, bridge] : bridges) {
      history::Session& session = by_shard[shard.id][name] = bridge;
      session.name = name;
    }
  }
}

template <class OfPort>
void carry_with_ports(const Crossing& crossing, std::vector<OfPort> history::Checkpoint::*table) {
  for (const SavedShard& shard : crossing.still.shards) {
    for (OfPort saved : shard.tables.*table) {
      const FederateId is =
          crossing.successor(crossing.before.plan().shards[shard.id].federates.at(saved.federate).id);
      if (is == none) continue;
      const Placement place = crossing.after.plan().placements[is];
      saved.federate = place.federate;
      (crossing.heirs[place.shard].tables.*table).push_back(saved);
    }
  }
}

/// Any shard may now have the seats or the port from which one is barred.
void carry_absences(const Crossing& crossing) {
  for (const ShardSpec& heir : crossing.after.plan().shards) {
    std::set<std::string_view> pools;
    std::set<std::string_view> names;
    for (const FederateSpec& federate : heir.federates)
      federate.seat ? pools.insert(federate.seat->pool) : names.insert(federate.name);
    std::vector<history::Absence>& carried = crossing.heirs[heir.id].tables.absences;
    for (const SavedShard& shard : crossing.still.shards) {
      const std::vector<FederateSpec>& members = crossing.before.plan().shards[shard.id].federates;
      for (history::Absence absence : shard.tables.absences) {
        const auto port = std::ranges::find(members, absence.name, &FederateSpec::name);
        const bool of_port = port != members.end() && absence.pool.empty() &&
                             crossing.before.type(port->id).kind == abi::Kind::ingress;
        if (of_port) {
          const FederateId is = crossing.successor(port->id);
          if (is == none) continue;
          absence.name = crossing.after.federate(is).name;
        }
        if (!pools.contains(absence.pool)) absence.pool.clear();
        const bool bars_here =
            absence.sign == Sign::forced && (of_port ? names.contains(absence.name) : !pools.empty());
        if (bars_here || !absence.pool.empty()) carried.push_back(std::move(absence));
      }
    }
    // Of two with one name, the later counts.
    std::ranges::stable_sort(carried, {}, &history::Absence::pool);
  }
}

/// Whether a spool would still look for that port's count where the port is.
bool keeps_its_spools(const Crossing& crossing, ShardId shard, std::uint32_t port) {
  if (port == none) return false;
  const FederateSpec& old = crossing.before.plan().shards[shard].federates.at(port);
  const FederateId is = crossing.successor(old.id);
  if (is == none || crossing.lineage.renamed(old.id)) return false;
  const auto pool_of = [](const FederateSpec& federate) { return federate.seat ? federate.seat->pool : ""; };
  return pool_of(old) == pool_of(crossing.after.federate(is));
}

/// The session of a bridge or a spool is at home on each of its shards.
bool has_home(const history::Session& session) {
  return session.queues.empty() && !protocol::is_of_spool(session.name);
}

/// A session's count follows its ports. A nameless one has none, and ends here with its publisher.
void carry_sessions(const Crossing& crossing) {
  SessionsByShard by_shard(crossing.heirs.size());
  std::map<std::string_view, history::Session> at_home = sessions_at_home(crossing);
  std::set<std::string_view> kept;
  const std::vector<ShardId> homes = session_homes(crossing.after.plan());
  const auto count_at = [&](Placement place, const std::string& name, const history::Session& session,
                            history::PortCount port) {
    history::Session& heir = by_shard[place.shard][name];
    heir.name = name;
    heir.owner = session.owner;
    heir.saved += port.items;
    port.federate = place.federate;
    heir.ports.push_back(port);
    kept.insert(session.name);
  };
  carry_queues(crossing, by_shard);
  // Even one that has saved nothing, or its publisher could not tell that it has not been closed.
  for (const auto& [name, session] : at_home) {
    const std::optional<ShardId> home = home_of_session(name, homes);
    if (home && has_home(session) && !protocol::is_nameless(name))
      by_shard[*home].try_emplace(session.name,
                                  history::Session{.name = session.name, .owner = session.owner});
  }
  for (const SavedShard& shard : crossing.still.shards) {
    for (const history::Session& session : shard.tables.sessions) {
      if (has_home(session) && session.birth != 0 && session.birth != at_home[session.name].birth) continue;
      for (const history::PortCount& port : session.ports) {
        if (protocol::is_of_spool(session.name) && !keeps_its_spools(crossing, shard.id, port.federate)) {
          count_at({.shard = keeper_of_spool_count(session.name, homes), .federate = none}, session.name,
                   session, port);
          continue;
        }
        const FederateSpec& old = crossing.before.plan().shards[shard.id].federates.at(port.federate);
        const FederateId is = crossing.successor(old.id);
        if (is == none) continue;
        const std::string name = session.name == driver_session(old.name)
                                     ? driver_session(crossing.after.federate(is).name)
                                     : session.name;
        count_at(crossing.after.plan().placements[is], name, session, port);
      }
    }
  }
  list_at_homes(by_shard, crossing.after.plan());
  for (std::size_t shard = 0; shard < by_shard.size(); ++shard) {
    crossing.heirs[shard].tables.sessions_listed = true;
    for (auto& [name, session] : by_shard[shard]) {
      if (home_of_session(name, homes) == shard && has_home(session) && at_home.contains(name)) {
        // Or a publisher that has lost the session would get it back.
        session.holder = at_home.at(name).holder;
        session.epoch = at_home.at(name).epoch;
      }
      std::ranges::sort(session.ports, {}, &history::PortCount::federate);
      crossing.heirs[shard].tables.sessions.push_back(std::move(session));
    }
  }
  crossing.review.kept.sessions = kept.size();
}

bool same_output(const Crossing& crossing, Outlet was, Outlet is) {
  const abi::PortInfo& old_port = crossing.before.port(was);
  const abi::PortInfo& port = crossing.after.port(is);
  return crossing.successor(was.federate) == is.federate && !crossing.lineage.renamed(was.federate) &&
         old_port.name == port.name && was.slot == is.slot && old_port.wide == port.wide &&
         crossing.reads_alike(was.federate, old_port, is.federate, port);
}

void carry_subscribers(const Crossing& crossing) {
  struct Place {
    Outlet outlet;
    std::vector<history::QueuedMessage>* messages = nullptr;
  };
  std::map<std::pair<std::string_view, FederateId>, Place> places;
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    auto& lists = crossing.heirs[shard.id].unacknowledged;
    lists.resize(shard.subscribers.size());
    for (std::size_t each = 0; each < lists.size(); ++each) {
      const Outlet outlet = crossing.after.outlet(shard.id, shard.subscribers[each].channel);
      places[{shard.subscribers[each].name, outlet.federate}] = {outlet, &lists[each]};
    }
  }
  for (const ShardSpec& shard : crossing.before.plan().shards) {
    const std::vector<SubscriberSpec> subscribed = crossing.subscribers_of(shard.id);
    for (std::size_t each = 0; each < subscribed.size(); ++each) {
      const SubscriberSpec& subscriber = subscribed[each];
      std::vector<history::QueuedMessage>& messages = crossing.still.shards[shard.id].unacknowledged[each];
      const Outlet outlet = crossing.before.outlet(shard.id, subscriber.channel);
      const auto place = places.find({subscriber.name, crossing.successor(outlet.federate)});
      if (place == places.end() || !same_output(crossing, outlet, place->second.outlet)) {
        crossing.lose_messages(
            subscriber.name, messages.size(),
            "the subscriber is gone, or reads another output or type, or one with another name");
        continue;
      }
      crossing.review.kept.subscriber_messages += messages.size();
      *place->second.messages = std::move(messages);
    }
  }
}

/// Where the reader is after the change, if it is still there. A subscriber may be in several shards.
std::optional<std::pair<ShardId, history::ReaderId>> successor_of(const Crossing& crossing,
                                                                  const ShardSpec& shard,
                                                                  history::ReaderId reader) {
  if (reader.kind == history::ReaderId::Kind::sink) {
    const FederateId is = crossing.successor(shard.federates.at(reader.position).id);
    if (is == none || crossing.after.type(is).kind != abi::Kind::sink) return std::nullopt;
    const Placement place = crossing.after.plan().placements[is];
    return {{place.shard, {reader.kind, place.federate}}};
  }
  const std::string name = crossing.subscribers_of(shard.id).at(reader.position).name;
  for (const ShardSpec& heir : crossing.after.plan().shards) {
    if (const std::uint32_t first = first_output_of(heir.subscribers, name); first != none)
      return {{heir.id, {reader.kind, first}}};
  }
  return std::nullopt;
}

void carry_cuts(const Crossing& crossing) {
  std::map<std::pair<ShardId, history::ReaderId>, MessageGap> gaps;
  for (const ShardSpec& shard : crossing.before.plan().shards) {
    for (const history::Cut& cut : crossing.still.shards[shard.id].tables.cuts) {
      if (const auto reader = successor_of(crossing, shard, cut.reader)) gaps[*reader].add(cut.lost);
    }
  }
  for (const auto& [reader, lost] : gaps)
    crossing.heirs[reader.first].tables.cuts.push_back({.reader = reader.second, .lost = lost});
}

}  // namespace

void carry_clients(const Crossing& crossing) {
  carry_sessions(crossing);
  carry_with_ports(crossing, &history::Checkpoint::known_ids);
  carry_with_ports(crossing, &history::Checkpoint::sequences);
  carry_absences(crossing);
  carry_subscribers(crossing);
  carry_cuts(crossing);
}

}  // namespace tw::change
