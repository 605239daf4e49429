#include "change/saved_shard.hpp"

#include <limits>
#include <set>

#include "base/facts.hpp"
#include "base/overloaded.hpp"
#include "change/stand_in.hpp"
#include "change/stored_code.hpp"
#include "history/subscribers.hpp"
#include "order/binding.hpp"
#include "order/overtaking.hpp"
#include "order/snapshot.hpp"
#include "shard/recover/replayer.hpp"

namespace tw::change {
namespace {

/// Its schedule begins at the first tag that it can still run.
history::Snapshot snapshot_of(order::State& state, std::uint32_t federate) {
  history::Snapshot snapshot = order::take_snapshot(state, federate);
  if (state.members[federate].type->kind == abi::Kind::federate)
    snapshot.schedule.drop_before((snapshot.open_tag ? snapshot.open_tag->tag : snapshot.floor).time);
  return snapshot;
}

void seek(storage::LogReader& log, Index index) {
  if (index < log.first()) throw Error("it had not caught up with the other copies");
  log.seek(index);
}

storage::Entry entry_at(storage::LogReader& log, Index index) {
  seek(log, index);
  std::optional<storage::Entry> entry = log.next();
  if (!entry) throw Error("its log lacks entry {}", index);
  return std::move(*entry);
}

shard::Round last_round(storage::LogReader& log) {
  shard::Round round;
  const storage::Entry last = entry_at(log, log.last());
  ByteView batch = *last.payload;
  round.index = history::take_header(batch).round;
  if (round.index == 0) return round;
  history::scan_batch(*entry_at(log, round.index).payload,
                      [&](const history::RoundDone& done) { round.done = done; });
  history::scan_batch(*entry_at(log, round.done.checkpoint).payload,
                      [&](const history::Checkpoint& checkpoint) { round.checkpoint = checkpoint; });
  return round;
}

void replay_to_end(shard::Replayer& replayer, storage::LogReader& log) {
  seek(log, replayer.next());
  while (const std::optional<storage::Entry> entry = log.next()) {
    if (!replayer.can_use(*entry)) throw Error("it had not caught up with the other copies");
    replayer.feed(*entry);
  }
  replayer.finish();
}

/// Runs the federates that are `unreadable` again with `code`, and leaves those for which that fails.
void rerun(const ShardSpec& spec, storage::LogReader& log, const shard::Round& round,
           const abi::Catalog& code, Shelf& shelf, SavedShard& saved) {
  try {
    abi::Catalog catalog = stand_ins(spec.types);
    std::set<std::string_view> needed;
    for (const Unreadable& each : saved.unreadable)
      needed.insert(spec.types[spec.federates[each.federate].type].name);
    for (const auto& type : code.types) {
      if (needed.contains(type->info().name)) catalog.types.insert(catalog.types.begin(), type);
    }
    shard::Replayer replayer{spec, catalog, shelf, round};
    replay_to_end(replayer, log);
    order::State& state = replayer.state();
    for (Unreadable& each : saved.unreadable) {
      if (const auto broken = state.broken.find(each.federate); broken != state.broken.end()) {
        each.reason = broken->second.reason;
        continue;
      }
      try {
        saved.federates[each.federate] = snapshot_of(state, each.federate);
        each.reason.clear();
      } catch (const order::SaveFailed& failure) {
        each.reason = fmt::format("its state could not be saved: {}", failure.what());
      }
    }
  } catch (const Error& error) {
    for (Unreadable& each : saved.unreadable) each.reason += fmt::format(", and {}", error.what());
  }
  std::erase_if(saved.unreadable, [](const Unreadable& each) { return each.reason.empty(); });
}

/// Its sign-on has made a state for a tag after the stop, which the change may give other code or params.
bool begins_after(const order::State& state, const history::Snapshot& saved, Tag stop) {
  const SeatMembers* seat = state.pools.seat_of(saved.federate);
  if (seat == nullptr || saved.is_vacant() || saved.floor > saved.tenure.value().first) return false;
  return state.tenures.at(seat->all().front()).first > stop;
}

std::string why_unreadable(const order::State& state, std::uint32_t federate) {
  const auto lacking = state.lacking.find(federate);
  return lacking != state.lacking.end() && lacking->second == unknown_code
             ? "its log does not say which code made its last steps"
             : state.broken.at(federate).reason;
}

void read_federates(const ShardSpec& spec, storage::LogReader& log, const shard::Round& round, Shelf& shelf,
                    CodeStore* kept, SavedShard& saved) {
  const abi::Catalog devices = stand_ins(spec.types);
  StoredCode no_code{{}};
  shard::Replayer replayer{spec, devices, shelf, round, {}, kept != nullptr ? kept : &no_code};
  replay_to_end(replayer, log);
  order::State& state = replayer.state();
  order::save_tables(state, saved.tables);
  replayer.tables().save(saved.tables);
  saved.last_sealed = replayer.last_sealed();
  // Before format 3 no log said that a stop took place. But even an idle shard logs something every 10 s.
  constexpr Duration longest_silence = std::chrono::seconds{12};
  if (saved.tables.stops.number == 0 && state.stop > Tag{later_by(replayer.last_sealed(), longest_silence)})
    saved.tables.stop.reset();
  for (std::uint32_t federate = 0; federate < spec.federates.size(); ++federate) {
    if (const auto failure = state.members[federate].health == order::Health::sound
                                 ? order::park(state, federate)
                                 : std::nullopt)
      state.mark_broken(federate, {}, *failure);
    history::Snapshot& snapshot = saved.federates.emplace_back(snapshot_of(state, federate));
    if (state.broken.contains(federate)) {
      saved.unreadable.push_back({federate, why_unreadable(state, federate)});
    } else if (state.stop && begins_after(state, snapshot, *state.stop)) {
      snapshot.state_version = never_ran;
      snapshot.state.clear();
    }
  }
  if (!saved.tables.overtaken.empty()) {
    for (Channel channel = spec.own_channels(); channel < state.channels.size(); ++channel) {
      if (order::goes_on_without(state, channel)) saved.overtakable.push_back(channel);
    }
  }
}

void read_facts(const ShardSpec& spec, CodeStore& kept, SavedShard& saved) {
  saved.facts.resize(spec.types.size());
  std::set<std::pair<std::uint32_t, CodeId>> asked;
  for (const history::Snapshot& snapshot : saved.federates) {
    const std::uint32_t type = spec.federates[snapshot.federate].type;
    const CodeId module = snapshot.schedule.current.module;
    if (module == unknown_code || !saved.facts[type].empty() || !asked.emplace(type, module).second) continue;
    const abi::Catalog* catalog = kept.find(module).catalog;
    if (const abi::Type* found = catalog == nullptr ? nullptr : catalog->find(spec.types[type].name))
      saved.facts[type] = facts_of(*found);
  }
  for (std::uint32_t type = 0; type < saved.tables.state_facts.size(); ++type) {
    const Facts& logged = saved.tables.state_facts[type];
    if (!logged.empty()) saved.facts[type] = with_other_subjects(logged, spec.planned_facts(type));
  }
}

history::Cursor place_of(std::uint32_t sink, const history::SinkPlaces& places) {
  const auto found = std::ranges::lower_bound(places.behind, sink, {}, &history::SinkPlace::sink);
  return found != places.behind.end() && found->sink == sink ? found->cursor
                                                             : history::Cursor{places.through + 1};
}

/// Collects what links, durable subscribers and sinks have not confirmed.
void read_messages(const ShardSpec& spec, storage::LogReader& log, SavedShard& saved) {
  const history::Checkpoint& tables = saved.tables;
  Index first = tables.sinks_done + 1;
  std::vector<Index> sent_from(spec.own_channels(), std::numeric_limits<Index>::max());
  for (std::size_t link = 0; link < spec.outbound.size(); ++link) {
    const Index from = tables.outbound[link].clear + 1;
    first = std::min(first, from);
    for (const Channel channel : spec.outbound[link].channels)
      sent_from[channel] = std::min(sent_from[channel], from);
  }
  std::vector<std::vector<std::uint32_t>> subscribers(sent_from.size());
  const std::vector<SubscriberSpec> subscribed = history::subscribers_in(spec, tables.settings);
  for (std::uint32_t subscriber = 0; subscriber < subscribed.size(); ++subscriber) {
    subscribers[subscribed[subscriber].channel].push_back(subscriber);
    first = std::min(first, tables.subscribers[subscriber].index);
  }
  saved.unacknowledged.resize(subscribed.size());
  std::vector<history::Cursor> places = tables.subscribers;
  for (std::size_t each = 0; each < tables.acknowledged.size(); ++each)
    places[each] = std::max(places[each], tables.acknowledged[each]);
  std::map<std::string_view, std::uint32_t> taken;  // From the entry, by each durable subscriber.

  if (first > log.last()) return;
  seek(log, first);
  while (const std::optional<storage::Entry> entry = log.next()) {
    taken.clear();
    const auto emitted = [&](const history::Emit& emit) {
      if (sent_from.at(emit.channel) <= entry->index)
        saved.sent.push_back({entry->index, emit.channel, {emit.tag, copy_of(emit.payload)}});
      for (const std::uint32_t subscriber : subscribers[emit.channel]) {
        if (history::Cursor{entry->index, ++taken[subscribed[subscriber].name]} > places[subscriber])
          saved.unacknowledged[subscriber].push_back({emit.tag, copy_of(emit.payload)});
      }
    };
    std::uint32_t effects = 0;
    const auto caused = [&](const history::Effect& effect) {
      const history::Cursor cursor{entry->index, effects++};
      if (entry->index > tables.sinks_done && cursor >= place_of(effect.federate, tables.sink_places))
        saved.owed.push_back(
            {effect.federate, effect.input, effect.tardy, {effect.tag, copy_of(effect.payload)}});
    };
    history::scan_batch(*entry->payload, Overloaded{emitted, caused});
  }
}

SavedShard read_and_amend(const ShardSpec& spec, storage::LogReader& log, const OldCode& code, Shelf& shelf,
                          CodeStore* kept, const std::function<void(history::Checkpoint&)>& amend) {
  if (log.last() < log.first()) return {.id = spec.id, .trouble = "its log is empty"};
  SavedShard saved{spec.id, log.last_term(), log.last()};
  try {
    const shard::Round round = last_round(log);
    read_federates(spec, log, round, shelf, kept, saved);
    amend(saved.tables);
    if (!saved.tables.stop) return saved;  // The change is refused anyway.
    if (!saved.unreadable.empty() && code) rerun(spec, log, round, code(), shelf, saved);
    if (kept != nullptr) read_facts(spec, *kept, saved);
    read_messages(spec, log, saved);
  } catch (const std::exception& error) {
    return {spec.id, saved.term, saved.last, error.what()};
  }
  return saved;
}

}  // namespace

SavedShard read_shard(const ShardSpec& spec, storage::LogReader log, const OldCode& code, Shelf& shelf,
                      CodeStore* kept) {
  return read_and_amend(spec, log, code, shelf, kept, [](history::Checkpoint&) {});
}

SavedShard read_cut(const ShardSpec& spec, storage::LogReader log, Tag stop,
                    const std::vector<history::Receipt>& receipts, const OldCode& code, Shelf& shelf,
                    CodeStore* kept) {
  return read_and_amend(spec, log, code, shelf, kept, [&](history::Checkpoint& tables) {
    if (receipts.size() != tables.outbound.size()) throw Error("its receipts do not fit the plan");
    tables.stop = stop;
    tables.outbound = receipts;
  });
}

SavedShard foresee_shard(const ShardSpec& spec, storage::LogReader log, Shelf& shelf) {
  if (log.last() < log.first()) return {.id = spec.id, .trouble = "its log is empty"};
  SavedShard saved{spec.id, log.last_term(), log.last()};
  try {
    read_federates(spec, log, last_round(log), shelf, nullptr, saved);
    read_messages(spec, log, saved);
    const storage::Entry last = entry_at(log, log.last());
    ByteView batch = *last.payload;
    saved.tables.stop_made = history::take_header(batch).sealed;
  } catch (const std::exception& error) {
    return {.id = spec.id, .trouble = error.what()};
  }
  saved.tables.stop = no_stop_yet;
  saved.unreadable.clear();
  saved.sent.clear();
  return saved;
}

history::Edition read_edition(storage::LogReader log) {
  if (log.last() < log.first()) return {};
  shard::Round round = last_round(log);
  seek(log, std::max<Index>(round.done.checkpoint, 1));
  while (const std::optional<storage::Entry> entry = log.next())
    history::scan_batch(*entry->payload,
                        [&](const history::Edition& later) { round.checkpoint.edition = later; });
  return round.checkpoint.edition;
}

void add_evidence(SavedShard& saved, NodeId node, std::uint32_t copy, storage::LogReader log) {
  saved.node = node;
  saved.copy = copy;
  saved.places = log.ballot().places;
  saved.starts = log.ballot().starts;
  saved.endings = log.ballot().endings;
  saved.wrote_as = log.ballot().wrote_as;
  // A log that names no writer must show an entry that another has. After a stop, their ends are close.
  const Index wanted = saved.wrote_as == 0 ? 1024 : 1;
  try {
    log.seek(std::max(log.first() + wanted, log.last() + 1) - wanted);
    while (const std::optional<storage::Entry> entry = log.next())
      saved.stamps.push_back(replication::stamp_of(*entry));
  } catch (const Error&) {
    return;  // Those entries may be damaged or just trimmed. With fewer stamps, no more logs count.
  }
}

}  // namespace tw::change
