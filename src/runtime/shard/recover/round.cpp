#include "shard/recover/round.hpp"

#include <algorithm>

namespace tw::shard {
namespace {

/// The last note of that kind.
template <class Note>
std::optional<Note> note_in(const std::optional<storage::Entry>& entry) {
  std::optional<Note> found;
  if (entry) history::scan_batch(*entry->payload, [&](const Note& note) { found = note; });
  return found;
}

}  // namespace

Index Round::replay_from() const {
  Index from = done.checkpoint;
  for (const history::Straggler& straggler : done.stragglers) from = std::min(from, straggler.snapshot);
  return std::max<Index>(from, 1);
}

Index Round::snapshot_from(std::uint32_t federate) const {
  const auto straggler = std::ranges::find(done.stragglers, federate, &history::Straggler::federate);
  return straggler == done.stragglers.end() ? done.checkpoint : straggler->snapshot;
}

Index Round::needed_from() const {
  Index from = std::min(replay_from(), checkpoint.sinks_done + 1);
  for (const history::Receipt& receipt : checkpoint.outbound) from = std::min(from, receipt.clear + 1);
  for (const history::Cursor& cursor : checkpoint.subscribers) from = std::min(from, cursor.index);
  return from;
}

std::optional<history::BatchHeader> last_header(storage::Log& log) {
  if (log.last() < log.first()) return history::BatchHeader{.sealed = Time::min()};
  const std::optional<storage::Entry> last = log.read(log.last());
  return last ? std::optional{header_of(*last)} : std::nullopt;
}

bool read_round(Round& round, const std::function<std::optional<storage::Entry>(Index)>& read) {
  if (round.index == 0) return true;
  if (round.done.checkpoint == 0) {
    auto done = note_in<history::RoundDone>(read(round.index));
    if (!done) return false;
    round.done = std::move(*done);
  }
  auto checkpoint = note_in<history::Checkpoint>(read(round.done.checkpoint));
  if (checkpoint) round.checkpoint = std::move(*checkpoint);
  return checkpoint.has_value();
}

const Round* RoundFinder::as_of(storage::Log& log, Index last) {
  if (last < log.first()) return last == 0 ? &(found_ = {}) : nullptr;
  if (last != looked_at_ || log.term_at(last) != looked_at_term_) {
    const std::optional<storage::Entry> entry = log.read(last);
    if (!entry) return nullptr;
    const Index index = header_of(*entry).round;
    if (index != sought_.index) sought_ = {.index = index};
    looked_at_ = last;
    looked_at_term_ = entry->term;
  }
  if (sought_.index == found_.index) return &found_;
  const auto read = [&log](Index index) {
    return index < log.first() || index > log.last() ? std::nullopt : log.read(index);
  };
  return read_round(sought_, read) ? &(found_ = sought_) : nullptr;
}

}  // namespace tw::shard
