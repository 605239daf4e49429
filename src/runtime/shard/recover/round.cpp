#include "shard/recover/round.hpp"

#include <algorithm>

#include "history/batch.hpp"

namespace tw::shard {
namespace {

/// The last note of that kind in the entry, if the log can give it now.
template <class Note>
std::optional<Note> read_note(storage::Log& log, Index index) {
  if (index < log.first() || index > log.last()) return std::nullopt;
  const std::optional<storage::Entry> entry = log.read(index);
  std::optional<Note> found;
  if (entry) history::scan_batch(*entry->payload, [&](const Note& note) { found = note; });
  return found;
}

std::optional<Index> round_named_by(storage::Log& log, Index index) {
  const std::optional<storage::Entry> entry = log.read(index);
  if (!entry) return std::nullopt;
  ByteView batch = *entry->payload;
  return history::take_header(batch).round;
}

}  // namespace

Index Round::replay_from() const {
  Index from = done.checkpoint;
  for (const history::Straggler& straggler : done.stragglers) from = std::min(from, straggler.snapshot);
  return std::max<Index>(from, 1);
}

Index Round::needed_from() const {
  Index from = std::min(replay_from(), checkpoint.sinks_done + 1);
  for (const history::Receipt& receipt : checkpoint.outbound) from = std::min(from, receipt.clear + 1);
  for (const history::Cursor& cursor : checkpoint.subscribers) from = std::min(from, cursor.index);
  return from;
}

const Round* RoundFinder::as_of(storage::Log& log, Index last) {
  if (last < log.first()) return last == 0 ? &(found_ = {}) : nullptr;
  if (last != looked_at_ || log.term_at(last) != looked_at_term_) {
    const std::optional<Index> index = round_named_by(log, last);
    if (!index) return nullptr;
    if (*index != sought_.index) sought_ = {.index = *index};
    looked_at_ = last;
    looked_at_term_ = log.term_at(last);
  }
  if (sought_.index == found_.index) return &found_;
  if (sought_.index == 0) return &(found_ = {});
  if (sought_.done.checkpoint == 0) {
    const auto done = read_note<history::RoundDone>(log, sought_.index);
    if (!done) return nullptr;
    sought_.done = *done;
  }
  const auto checkpoint = read_note<history::Checkpoint>(log, sought_.done.checkpoint);
  if (!checkpoint) return nullptr;
  sought_.checkpoint = *checkpoint;
  sought_.previous = round_named_by(log, sought_.done.checkpoint).value_or(0);
  return &(found_ = sought_);
}

}  // namespace tw::shard
