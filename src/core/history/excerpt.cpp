#include "history/excerpt.hpp"

#include "base/overloaded.hpp"
#include "history/carried_piece.hpp"

namespace tw::history {
namespace {

class Clipper {
 public:
  explicit Clipper(Writer& kept) : kept_(kept) {}

  void operator()(const ClockReading& reading) { clock_ = reading.now; }

  template <class Note>
  requires is_noteworthy<Note> || std::same_as<Note, Bearing> || std::same_as<Note, Passage>
  void operator()(const Note& note) {
    if (clock_) kept_.clock(*clock_);
    clock_.reset();
    kept_.note(note);
  }

 private:
  Writer& kept_;
  std::optional<Time> clock_;  // Not written yet.
};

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
  scan_records(batch, Clipper{kept});
  return kept.seal(header);
}

}  // namespace tw::history
