#include "history/excerpt.hpp"

#include "base/overloaded.hpp"
#include "history/carried_piece.hpp"

namespace tw::history {
namespace {

/// By position in Note.
constexpr auto is_excerpted = []<class... Each>(const std::variant<Each...>*) {
  return std::array{(is_noteworthy<Each> || std::same_as<Each, Bearing> || std::same_as<Each, Passage>)...};
}(static_cast<const Note*>(nullptr));

}  // namespace

void Evicted::add(const Excerpt& excerpt) {
  if (is_carried_piece(excerpt)) return;
  const auto count_of = [this](std::uint32_t federate, std::uint32_t input) -> InputCount& {
    const auto key = [](const InputCount& count) { return std::pair{count.federate, count.input}; };
    const auto found = std::ranges::lower_bound(counts, std::pair{federate, input}, {}, key);
    return found != counts.end() && key(*found) == std::pair{federate, input}
               ? *found
               : *counts.insert(found, {federate, input});
  };
  ByteView records = excerpt.batch;
  const Time sealed = take_header(records).sealed;
  from = std::min(from, sealed);
  until = std::max(until, sealed);
  scan_records(records,
               Overloaded{[&](const Timeout& note) { ++count_of(note.federate, note.input).timeouts; },
                          [&](const Tardy& note) { ++count_of(note.federate, note.input).tardy; }});
}

// A page does not state its format, but the earlier ones end sooner.
IncidentPage read_page(ByteView payload) {
  IncidentPage page;
  decode_stored(payload, page, 5);
  if (payload.empty()) return page;
  decode(payload, page.evicted);
  page.evicted_in = from_bytes<Index>(payload);
  return page;
}

Bytes excerpt_of(ByteView batch) {
  const BatchHeader header = take_header(batch);
  Writer kept;
  std::optional<Time> clock;  // Not written yet.
  const auto read_clock = [&](const ClockReading& reading) { clock = reading.now; };
  // Each copy does this for every entry of a late shard, so the notes are not decoded.
  for (Reader reader{batch}; !reader.done();) {
    const ByteView before = reader.last_note().body;
    reader.next(read_clock);
    const RawNote& note = reader.last_note();
    if (note.body.data() == before.data() || !is_excerpted[note.id % note_ids_per_format]) continue;
    if (clock) kept.clock(*std::exchange(clock, std::nullopt));
    kept.copy(note);
  }
  return kept.seal(header);
}

}  // namespace tw::history
