#pragma once

#include <functional>
#include <vector>

#include "history/snapshot_joiner.hpp"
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

  /// Makes a replayer that runs only those federates, from their last snapshots. What it returns needs
  /// nothing of this one, and any thread may call it.
  [[nodiscard]] std::function<std::unique_ptr<Replayer>()> maker_for(
      std::span<const std::uint32_t> federates) const;

  [[nodiscard]] Index next() const { return next_; }
  /// The first entry that it has not run. That is before `next` while it waits for the pieces of a snapshot.
  [[nodiscard]] Index first_unrun() const { return next_ - joiner_.held(); }
  [[nodiscard]] Index round() const { return round_; }
  /// Of the last entry that it was fed.
  [[nodiscard]] std::optional<Term> last_term() const { return last_term_; }
  /// False for an entry that was thinned after this replay began, and so may lack records that it needs.
  [[nodiscard]] bool can_use(const storage::Entry& entry) const;
  /// `entry.index` is `next()`. Throws Error or DecodeError if it does not fit the shard.
  void feed(const storage::Entry& entry);
  /// For checking, at the end of the log: runs what has waited for a snapshot that was never finished.
  void finish();

  /// For a copy that is about to lead: starts each federate that has no snapshot, and saves it once, since
  /// only that shows whether its state is large. Feed it nothing afterwards.
  void measure_states();

  /// A leader has moved the state on through that entry, and no further.
  void go_on_after(Index last, Term term);

  /// What only a fresh replay can act on.
  struct Findings {
    std::vector<std::pair<std::uint32_t, Index>> released;  // While they were broken here, by that entry.
    std::set<std::uint32_t> to_write_off;                   // Their earlier code cannot give up their state.
  };
  /// Then feed it no more, or it may call code that the log has shown to fail.
  [[nodiscard]] bool has_findings() const {
    return !findings_.released.empty() || !findings_.to_write_off.empty();
  }
  /// Since the last call.
  Findings take_findings() { return std::exchange(findings_, {}); }

  order::State& state() { return state_; }
  Tables& tables() { return tables_; }
  [[nodiscard]] const order::Replay& replay() const { return replay_; }

 private:
  auto reader();
  void run(const storage::Entry& entry);
  void look_at_quarantines();

  const abi::Catalog& catalog_;
  Shelf& shelf_;
  order::State state_;
  Tables tables_;
  order::Replay replay_;
  Channel first_import_ = state_.spec.own_channels();
  Index round_ = 0;
  Index checkpoint_ = 0;
  bool knows_gaps_ = true;
  Index next_;
  std::optional<Term> last_term_;
  bool checks_ = false;
  Findings findings_;
  history::SnapshotJoiner<storage::Entry> joiner_;
  std::vector<Index> wake_from_;  // A dormant federate wakes at its first snapshot from this entry on.
};

}  // namespace tw::shard
