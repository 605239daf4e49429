#include "shard/retain/debts.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::shard {
namespace {

using history::Debt;
using history::ReaderId;
using Kind = ReaderId::Kind;

// About what the log keeps besides the payloads. A reader that is behind pins every entry's header.
constexpr std::uint64_t bytes_per_message = 16;
constexpr std::uint64_t bytes_per_entry = 72;
constexpr std::uint64_t bytes_per_count = std::uint64_t{128} << 10U;
constexpr std::size_t most_portions = 16;

bool has_allowance(const FederateSpec& federate) { return federate.allowance != Allowance{}; }

void join_smallest_neighbours(std::vector<Debt::Portion>& portions) {
  auto best = portions.begin();
  for (auto each = best; each + 1 != portions.end(); ++each) {
    if (each[0].bytes + each[1].bytes < best[0].bytes + best[1].bytes) best = each;
  }
  best->bytes += best[1].bytes;
  portions.erase(best + 1);
}

}  // namespace

std::uint64_t bytes_of(const Debt& debt) {
  std::uint64_t bytes = 0;
  for (const Debt::Portion& portion : debt.portions) bytes += portion.bytes;
  return bytes;
}

Allowance allowance_of(const LeaderParts& parts, ReaderId reader) {
  if (reader.kind == Kind::subscriber) return parts.tables.subscribed[reader.position].allowance;
  const bool is_one_sink = reader.kind == Kind::sink && reader.position != none;
  return is_one_sink ? parts.spec.federates[reader.position].allowance : Allowance{};
}

Debts::Debts(const LeaderParts& parts, history::Debts& debts, const link::Exports& exports)
    : parts_(parts),
      debts_(debts),
      exports_(exports),
      has_sink_with_allowance_(std::ranges::any_of(parts.spec.federates, has_allowance)) {}

history::Cursor Debts::place_of(ReaderId reader) const {
  const Tables& tables = parts_.tables;
  if (reader.kind == Kind::subscriber) return tables.subscribers[reader.position];
  if (reader.kind == Kind::link) {
    const bool has_all = exports_.links()[reader.position].backlog() == 0;
    return {(has_all ? parts_.gate.released() : tables.outbound[reader.position].clear) + 1};
  }
  const std::vector<history::SinkPlace>& behind = tables.sink_places.behind;
  history::Cursor place{std::max(tables.sinks_done, tables.sink_places.through) + 1};
  if (reader.position != none) {
    const auto own = std::ranges::lower_bound(behind, reader.position, {}, &history::SinkPlace::sink);
    if (own != behind.end() && own->sink == reader.position) place = own->cursor;
  } else {
    for (const history::SinkPlace& each : behind) {
      if (!parts_.spec.federates[each.sink].allowance.gaps) place = std::min(place, each.cursor);
    }
  }
  return std::max(place, {tables.sinks_done + 1});
}

std::vector<ReaderId> Debts::watched() const {
  std::vector<ReaderId> readers;
  for (std::uint32_t link = 0; is_full_ && link < parts_.spec.outbound.size(); ++link)
    readers.push_back({Kind::link, link});
  for (const SubscriberOutputs& outputs : parts_.tables.durables) {
    const ReaderId subscriber{Kind::subscriber, outputs.front()};
    if (is_full_ || allowance_of(parts_, subscriber) != Allowance{}) readers.push_back(subscriber);
  }
  for (const history::SinkPlace& place : parts_.tables.sink_places.behind) {
    if (has_allowance(parts_.spec.federates[place.sink])) readers.push_back({Kind::sink, place.sink});
  }
  if (is_full_) readers.push_back({Kind::sink, none});
  return readers;
}

void Debts::forget_taken() {
  for (Debt& debt : debts_.all) {
    const Index place = place_of(debt.reader).index;
    std::erase_if(debt.portions, [place](const Debt::Portion& portion) { return portion.first < place; });
  }
  std::erase_if(debts_.all, [](const Debt& debt) { return debt.portions.empty(); });
}

void Debts::review(bool is_full) {
  is_full_ = is_full;
  const std::vector<ReaderId> readers = watched();
  std::erase_if(debts_.all,
                [&](const Debt& debt) { return !std::ranges::binary_search(readers, debt.reader); });
  forget_taken();
  // While there is room it stays a review behind, so that readers that keep up cost nothing.
  const Index released = parts_.gate.released();
  const Index earlier = std::exchange(released_at_review_, released);
  count_through_ = is_full ? released : earlier;
  Index had_by_all = has_sink_with_allowance_ ? std::min(released, parts_.tables.sinks_done) : released;
  for (const ReaderId reader : readers) had_by_all = std::min(had_by_all, place_of(reader).index - 1);
  debts_.counted = std::max(debts_.counted, had_by_all);
}

bool Debts::count() {
  debts_.counted = std::max(debts_.counted, parts_.log.first() - 1);
  const Index first = debts_.counted + 1;
  for (std::uint64_t bytes = 0; !is_current() && bytes < bytes_per_count; ++debts_.counted) {
    const std::optional<storage::Entry> entry = parts_.log.read(debts_.counted + 1);
    if (!entry) break;
    if (bytes == 0) {
      written_.by_channel.assign(parts_.spec.own_channels(), 0);
      written_.by_sink.assign(parts_.spec.federates.size(), 0);
      written_.for_sinks = written_.headers = written_.idle_headers = 0;
    }
    count_entry(*entry->payload);
    bytes += bytes_per_entry + entry->payload->size();
  }
  if (debts_.counted < first) return false;
  for (const ReaderId reader : watched()) {
    // One that stands within these entries is owed what follows them.
    if (place_of(reader).index > first) continue;
    // A cut gives the room of idle entries back. A pause would not, since a shard that stands logs them too.
    const std::uint64_t idle = allowance_of(parts_, reader).gaps ? written_.idle_headers : 0;
    add(reader, {first, written_for(reader) + written_.headers + idle});
  }
  return true;
}

void Debts::count_entry(ByteView batch) {
  bool has_work = false;
  history::scan_batch(
      batch, Overloaded{[&](const history::Step&) { has_work = true; },
                        [&](const history::Emit& emit) {
                          written_.by_channel[emit.channel] += bytes_per_message + emit.payload.size();
                        },
                        [&](const history::Effect& effect) {
                          const std::uint64_t bytes = bytes_per_message + effect.payload.size();
                          written_.by_sink[effect.federate] += bytes;
                          if (!parts_.spec.federates[effect.federate].allowance.gaps)
                            written_.for_sinks += bytes;
                        }});
  (has_work ? written_.headers : written_.idle_headers) += bytes_per_entry;
}

std::uint64_t Debts::written_for(ReaderId reader) const {
  if (reader.kind == Kind::sink)
    return reader.position == none ? written_.for_sinks : written_.by_sink[reader.position];
  std::uint64_t bytes = 0;
  if (reader.kind == Kind::link) {
    for (const Channel channel : parts_.spec.outbound[reader.position].channels)
      bytes += written_.by_channel[channel];
  } else {
    for (const std::uint32_t each : outputs_with(parts_.tables.subscribed, reader.position))
      bytes += written_.by_channel[parts_.tables.subscribed[each].channel];
  }
  return bytes;
}

void Debts::add(ReaderId reader, Debt::Portion portion) {
  if (portion.bytes == 0) return;
  auto debt = std::ranges::lower_bound(debts_.all, reader, {}, &Debt::reader);
  if (debt == debts_.all.end() || debt->reader != reader) debt = debts_.all.insert(debt, {reader});
  debt->portions.push_back(portion);
  if (debt->portions.size() > most_portions) join_smallest_neighbours(debt->portions);
}

}  // namespace tw::shard
