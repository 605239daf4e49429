#include "shard/recover/tables.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/prefetch.hpp"
#include "history/subscribers.hpp"

namespace tw::shard {
namespace {

using Kind = history::ReaderId::Kind;

SubscriberOutputs outputs_of(const std::vector<SubscriberOutputs>& durables, std::uint32_t one) {
  const auto found =
      std::ranges::lower_bound(durables, one, {}, [](const SubscriberOutputs& each) { return each.back(); });
  if (found == durables.end()) throw Error("the log names a durable subscriber that the plan lacks");
  return *found;
}

/// Drops the records of subscribers that have not `moved`.
template <class OfReader>
void renumber(std::vector<OfReader>& records, const std::map<std::uint32_t, std::uint32_t>& moved) {
  std::erase_if(records, [&](const OfReader& each) {
    return each.reader.kind == Kind::subscriber && !moved.contains(each.reader.position);
  });
  for (OfReader& each : records) {
    if (each.reader.kind == Kind::subscriber) each.reader.position = moved.at(each.reader.position);
  }
  std::ranges::sort(records, {}, &OfReader::reader);
}

/// It moves `guess` to the place after it, since a gateway goes through its ports in order.
history::PortCount& count_of(std::vector<history::PortCount>& ports, std::size_t& guess,
                             std::uint32_t federate) {
  auto port = ports.begin() + static_cast<std::ptrdiff_t>(guess);
  const auto is_found = [&] { return port != ports.end() && port->federate == federate; };
  if (!is_found()) port = std::ranges::lower_bound(ports, federate, {}, &history::PortCount::federate);
  if (!is_found()) port = ports.insert(port, {federate});
  guess = port + 1 - ports.begin();
  return *port;
}

}  // namespace

Tables::Tables(const ShardSpec& planned)
    : spec(planned),
      inbound(spec.inbound.size()),
      next_arrivals(spec.all_channels() - spec.own_channels()),
      overtaken(spec.inbound.size()),
      outbound(spec.outbound.size()),
      subscribed(spec.subscribers),
      subscribers(subscribed.size()),
      acknowledged(subscribers),
      durables(durable_subscribers(subscribed)),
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
  checkpoint.sequences = sequences.all();
  for (const auto& [name, absence] : absences.by_name()) checkpoint.absences.push_back(absence);
  checkpoint.sessions_listed = sessions_listed;
  checkpoint.subscribers = subscribers;
  checkpoint.acknowledged = acknowledged;
  checkpoint.cuts = cuts;
  checkpoint.debts = debts;
  checkpoint.held = held;
  checkpoint.sinks_done = sinks_done;
  checkpoint.sink_places = sink_places;
  checkpoint.totals = totals.all();
  checkpoint.lease = lease;
  checkpoint.claims = claims;
  checkpoint.settings = settings;
  checkpoint.edition = edition;
  checkpoint.nodes = nodes;
  checkpoint.level = level;
  checkpoint.remake = remake;
  checkpoint.stops = stops;
}

void Tables::restore(const history::Checkpoint& checkpoint) {
  subscribed = history::subscribers_in(spec, checkpoint.settings);
  durables = durable_subscribers(subscribed);
  if (checkpoint.inbound.size() != inbound.size() || checkpoint.outbound.size() != outbound.size() ||
      checkpoint.subscribers.size() != subscribed.size() ||
      (!checkpoint.acknowledged.empty() && checkpoint.acknowledged.size() != subscribed.size()) ||
      checkpoint.next_arrivals.size() != next_arrivals.size()) {
    throw Error("a checkpoint in the log does not fit the shard's plan");
  }
  inbound = checkpoint.inbound;
  next_arrivals = checkpoint.next_arrivals;
  overtaken.assign(inbound.size(), {});
  for (const history::Overtaken& lack : checkpoint.overtaken) overtaken.at(lack.link) = lack.ranges;
  outbound = checkpoint.outbound;
  sessions.clear();
  numbered_sessions.clear();
  shares = {};
  known_ids = {};
  for (const history::SavedId& id : checkpoint.known_ids) known_ids.add(id);
  sequences = {};
  for (const history::Sequence& sequence : checkpoint.sequences) sequences.apply(sequence);
  absences = {};
  for (const history::Absence& absence : checkpoint.absences) absences.apply(absence);
  sessions_listed = checkpoint.sessions_listed;
  for (const history::Session& session : checkpoint.sessions) apply(session);
  subscribers = checkpoint.subscribers;
  acknowledged = checkpoint.acknowledged.empty() ? subscribers : checkpoint.acknowledged;
  cuts = checkpoint.cuts;
  debts = checkpoint.debts;
  held = checkpoint.held;
  sinks_done = checkpoint.sinks_done;
  sink_places = checkpoint.sink_places;
  totals.apply(checkpoint.totals);
  lease = checkpoint.lease;
  claims = checkpoint.claims;
  settings = checkpoint.settings;
  edition = checkpoint.edition;
  nodes = checkpoint.nodes;
  level = checkpoint.level;
  remake = checkpoint.remake;
  stops = checkpoint.stops;
}

void Tables::apply(const history::SubscriberPosition& position) {
  const SubscriberOutputs outputs = outputs_of(durables, position.subscriber);
  for (const std::uint32_t each : outputs) {
    acknowledged[each] = std::max(acknowledged[each], position.cursor);
    subscribers[each] = std::max(subscribers[each], position.cursor);
  }
  const history::ReaderId reader{Kind::subscriber, outputs.front()};
  if (const history::Cut* cut = cut_of(reader); cut != nullptr && cut->end <= position.cursor)
    forget_cut(reader);
}

void Tables::apply(const history::Cut& cut) {
  const history::Cursor place{cut.through + 1};
  if (cut.reader.kind == Kind::subscriber) {
    for (const std::uint32_t each : outputs_of(durables, cut.reader.position))
      subscribers[each] = std::max(subscribers[each], place);
  } else {
    for (history::SinkPlace& each : sink_places.behind) {
      if (each.sink == cut.reader.position) each.cursor = std::max(each.cursor, place);
    }
  }
  const auto earlier = std::ranges::lower_bound(cuts, cut.reader, {}, &history::Cut::reader);
  if (earlier == cuts.end() || earlier->reader != cut.reader) {
    if (cut.lost) cuts.insert(earlier, cut);
  } else if (cut.lost) {
    earlier->lost.add(cut.lost);
    earlier->through = cut.through;
    earlier->end = cut.end;
    earlier->entry = cut.entry;
  }
}

const history::Cut* Tables::cut_of(history::ReaderId reader) const {
  const auto found = std::ranges::lower_bound(cuts, reader, {}, &history::Cut::reader);
  return found != cuts.end() && found->reader == reader ? &*found : nullptr;
}

void Tables::forget_cut(history::ReaderId reader) {
  std::erase_if(cuts, [reader](const history::Cut& cut) { return cut.reader == reader; });
}

void Tables::follow_subscribers(Index entry) {
  std::vector<SubscriberSpec> wanted = history::subscribers_in(spec, settings);
  if (wanted == subscribed) return;
  ++renumberings;
  const std::vector<SubscriberSpec> had = std::exchange(subscribed, std::move(wanted));
  const std::vector<history::Cursor> places =
      std::exchange(subscribers, std::vector(subscribed.size(), history::Cursor{entry + 1}));
  const std::vector<history::Cursor> confirmed = std::exchange(acknowledged, subscribers);
  std::map<std::uint32_t, std::uint32_t> moved;
  for (const SubscriberOutputs& was : std::exchange(durables, durable_subscribers(subscribed))) {
    const std::uint32_t first = first_output_of(subscribed, had[was.front()].name);
    if (first == none) continue;
    moved[was.front()] = first;
    for (const std::uint32_t each : was) {
      subscribers.at(first + each - was.front()) = places[each];
      acknowledged.at(first + each - was.front()) = confirmed[each];
    }
  }
  renumber(cuts, moved);
  renumber(debts.all, moved);
}

void Tables::apply(const history::Session& session) {
  const auto [position, added] = sessions.try_emplace(session.name);
  history::Session& known = position->second;
  if (!added) shares.remove(known);
  if (session.closed || session.number != 0) numbered_sessions.erase(known.number);
  if (session.closed) {
    sessions.erase(position);
    return;
  }
  if (session.number != 0) {
    // A change may have brought sessions of one number together.
    if (history::Session* const other = std::exchange(numbered_sessions[session.number], &known))
      other->number = 0;
    known.number = last_session_number = session.number;
  }
  if (!session.owner.empty()) known.owner = session.owner;
  if (!session.queues.empty()) known.queues = session.queues;
  for (const history::SavedId& id : session.ids) known_ids.add(id);
  for (const history::Sequence& sequence : session.sequences) sequences.apply(sequence);
  known.name = session.name;
  known.saved = session.saved;
  known.holder = session.holder;
  known.epoch = session.epoch;
  known.birth = session.birth;
  known.shards.insert(known.shards.end(), session.shards.begin(), session.shards.end());
  std::size_t next = 0;
  for (const history::PortCount& more : session.ports) count_of(known.ports, next, more.federate).add(more);
  shares.add(known);
}

void Tables::apply(const history::Published& more) {
  const auto found = numbered_sessions.find(more.session);
  if (found == numbered_sessions.end()) return;
  history::Session& known = *found->second;
  // The search would meet these one after the other.
  for (const history::PortCount& port :
       std::span{known.ports}.first(std::min<std::size_t>(known.ports.size(), 8)))
    prefetch<2>(&port);
  const bool may_become_lasting = known.saved == 0;
  if (may_become_lasting) shares.remove(known);
  known.saved += more.items;
  if (may_become_lasting) shares.add(known);
  const std::size_t ports = known.ports.size();
  std::size_t next = 0;
  for (const auto& [federate, messages, declarations] : more.ports) {
    count_of(known.ports, next, federate)
        .add({.federate = federate,
              .items = std::uint64_t{messages} + declarations,
              .messages = messages,
              .declarations = declarations});
  }
  if (known.ports.size() > ports) shares.add_places(known.owner, known.ports.size() - ports);
}

std::uint32_t Tables::number_for(const std::string& session) const {
  if (const auto known = sessions.find(session); known != sessions.end() && known->second.number != 0)
    return known->second.number;
  std::uint32_t number = last_session_number + 1;
  while (number == 0 || numbered_sessions.contains(number)) ++number;
  return number;
}

}  // namespace tw::shard
