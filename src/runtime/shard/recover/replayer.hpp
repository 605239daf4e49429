#pragma once

#include <vector>

#include "old_formats/translator.hpp"
#include "order/effect_check.hpp"
#include "order/replay.hpp"
#include "shard/recover/round.hpp"
#include "shard/recover/tables.hpp"

namespace tw::shard {

/// Rebuilds a shard from its log alone, running each federate from a snapshot and comparing what it emits.
/// Those that differ end up in `state().broken`.
class Replayer {
 public:
  /// For recovery: it wants the entries from `round.replay_from()`.
  Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf, const Round& round,
           const order::Barred& barred = {}, CodeStore* codes = nullptr);

  /// For checking: it runs the `chosen` federates over a log that starts at entry `first`, each from its
  /// initial state if that is entry 1, or else from its first snapshot after a checkpoint. Give it no thin
  /// entries.
  Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf, const std::vector<bool>& chosen,
           Index first, CodeStore* codes = nullptr);

  [[nodiscard]] Index next() const { return next_; }
  [[nodiscard]] Index round() const { return round_; }
  /// Of the last entry that it was fed.
  [[nodiscard]] std::optional<Term> last_term() const { return last_term_; }
  [[nodiscard]] Time last_sealed() const { return last_sealed_; }
  /// False for an entry that was thinned after this replay began, and so may lack records that it needs.
  [[nodiscard]] bool can_use(const storage::Entry& entry) const;
  /// `entry.index` is `next()`. Throws Error or DecodeError if it does not fit the shard.
  void feed(const storage::Entry& entry);

  /// For whoever goes on from the last entry. It completes the schedules if that is of an earlier format, and
  /// returns the notes for that.
  std::vector<history::Rebind> finish();
  [[nodiscard]] bool is_amid_old_entries() const { return translator_.is_amid_old_entries(); }

  /// The federates that the last entry released while they were broken here. Only a fresh replay restores
  /// them.
  [[nodiscard]] const std::vector<std::uint32_t>& released() const { return released_; }

  void show_to(order::Onlooker& onlooker) { replay_.show_to(onlooker); }

  order::State& state() { return state_; }
  Tables& tables() { return tables_; }
  [[nodiscard]] const order::Replay& replay() const { return replay_; }

 private:
  order::State state_;
  Tables tables_;
  old_formats::Translator translator_{state_.spec};
  order::Replay replay_;
  std::unique_ptr<order::EffectCheck> check_;  // Only for checking.
  Channel first_import_ = state_.spec.own_channels();
  Index round_ = 0;
  Index checkpoint_ = 0;
  bool knows_gaps_ = true;
  bool knows_readers_;  // Before its checkpoint, the log may number the durable subscribers otherwise.
  Index next_;
  std::optional<Term> last_term_;
  Time last_sealed_ = Time::min();
  std::vector<std::uint32_t> released_;
  std::vector<Index> wake_from_;  // A dormant federate wakes at its first snapshot from this entry on.
};

}  // namespace tw::shard
