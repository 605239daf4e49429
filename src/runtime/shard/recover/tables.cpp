#include "shard/recover/tables.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::shard {

Tables::Tables(const ShardSpec& spec)
    : inbound(spec.inbound.size()),
      next_arrivals(spec.all_channels() - spec.own_channels()),
      overtaken(spec.inbound.size()),
      outbound(spec.outbound.size()),
      subscribers(spec.subscribers.size()),
      acknowledged(subscribers),
      durables(durable_subscribers(spec)),
      last_snapshots(spec.federates.size()) {
  for (std::uint32_t link = 0; link < inbound.size(); ++link) inbound[link].link = link;
}

void Tables::save(history::Checkpoint& checkpoint) const {
  checkpoint.inbound = inbound;
  checkpoint.next_arrivals = next_arrivals;
  for (std::uint32_t link = 0; link < overtaken.size(); ++link) {
    if (!overtaken[link].empty()) checkpoint.overtaken.push_back({link, overtaken[link]});
  }
  checkpoint.outbound = outbound;
  for (const auto& [name, session] : sessions) checkpoint.sessions.push_back(session);
  checkpoint.known_ids = known_ids.all();
  for (const auto& [name, absence] : absences.by_name()) checkpoint.absences.push_back(absence);
  checkpoint.sessions_listed = sessions_listed;
  checkpoint.subscribers = subscribers;
  checkpoint.acknowledged = acknowledged;
  checkpoint.sinks_done = sinks_done;
  checkpoint.sink_places = sink_places;
  checkpoint.totals = totals.all();
  checkpoint.lease = lease;
  checkpoint.claims = claims;
  checkpoint.settings = settings;
  checkpoint.edition = edition;
  checkpoint.remake = remake;
  checkpoint.stops = stops;
}

void Tables::restore(const history::Checkpoint& checkpoint) {
  if (checkpoint.inbound.size() != inbound.size() || checkpoint.outbound.size() != outbound.size() ||
      checkpoint.subscribers.size() != subscribers.size() ||
      (!checkpoint.acknowledged.empty() && checkpoint.acknowledged.size() != subscribers.size()) ||
      checkpoint.next_arrivals.size() != next_arrivals.size()) {
    throw Error("a checkpoint in the log does not fit the shard's plan");
  }
  inbound = checkpoint.inbound;
  next_arrivals = checkpoint.next_arrivals;
  overtaken.assign(inbound.size(), {});
  for (const history::Overtaken& lack : checkpoint.overtaken) overtaken.at(lack.link) = lack.ranges;
  outbound = checkpoint.outbound;
  sessions.clear();
  shares = {};
  known_ids = {};
  for (const history::SavedId& id : checkpoint.known_ids) known_ids.add(id);
  absences = {};
  for (const history::Absence& absence : checkpoint.absences) absences.apply(absence);
  sessions_listed = checkpoint.sessions_listed;
  for (const history::Session& session : checkpoint.sessions) apply(session);
  subscribers = checkpoint.subscribers;
  acknowledged = checkpoint.acknowledged.empty() ? subscribers : checkpoint.acknowledged;
  sinks_done = checkpoint.sinks_done;
  sink_places = checkpoint.sink_places;
  totals.apply(checkpoint.totals);
  lease = checkpoint.lease;
  claims = checkpoint.claims;
  settings = checkpoint.settings;
  edition = checkpoint.edition;
  remake = checkpoint.remake;
  stops = checkpoint.stops;
}

void Tables::apply(const history::SubscriberPosition& position) {
  const auto outputs = std::ranges::lower_bound(durables, position.subscriber, {},
                                                [](const SubscriberOutputs& each) { return each.back(); });
  if (outputs == durables.end()) throw Error("the log names a durable subscriber that the plan lacks");
  for (const std::uint32_t each : *outputs) {
    acknowledged[each] = std::max(acknowledged[each], position.cursor);
    subscribers[each] = std::max(subscribers[each], position.cursor);
  }
}

void Tables::apply(const history::Session& session) {
  const auto [position, added] = sessions.try_emplace(session.name);
  history::Session& known = position->second;
  if (!added) shares.remove(known);
  if (session.closed) {
    sessions.erase(position);
    return;
  }
  if (!session.owner.empty()) known.owner = session.owner;
  if (!session.queues.empty()) known.queues = session.queues;
  for (const history::SavedId& id : session.ids) known_ids.add(id);
  known.name = session.name;
  known.saved = session.saved;
  known.holder = session.holder;
  known.epoch = session.epoch;
  known.birth = session.birth;
  known.shards.insert(known.shards.end(), session.shards.begin(), session.shards.end());
  auto port = known.ports.begin();
  for (const history::PortCount& more : session.ports) {
    const std::uint32_t federate = more.federate;
    // A gateway goes through its ports in order.
    if (port == known.ports.end() || port->federate != federate)
      port = std::ranges::lower_bound(known.ports, federate, {}, &history::PortCount::federate);
    if (port == known.ports.end() || port->federate != federate) port = known.ports.insert(port, {federate});
    port++->add(more);
  }
  shares.add(known);
}

}  // namespace tw::shard
