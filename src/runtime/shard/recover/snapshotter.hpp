#pragma once

#include "shard/recover/large_snapshots.hpp"

namespace tw::shard {

/// Writes rounds of snapshots into the log, a few federates at a time, so that no tag waits for one.
class Snapshotter {
 public:
  Snapshotter(const LeaderParts& parts, CommitGate& gate, Replayer& replayed, const LongWork& long_work,
              Duration interval, Duration now);

  void count_logged(std::size_t bytes) { logged_ += bytes; }
  /// A replay of those steps would take about as long.
  void count_work(Duration lasted) { worked_ += lasted; }
  /// If the shard is `stopping`, it finishes as soon as it can a round that covers every step so far. Returns
  /// when to call it again.
  Duration poll(const Quantum& quantum, bool stopping, Duration now);
  /// A recovery would have no step to run again.
  [[nodiscard]] bool covers_everything() const {
    return rounds_are_current() && !large_.owes_state() && !large_.is_under_way();
  }

 private:
  enum class Stage : std::uint8_t { idle, writing, committing };

  [[nodiscard]] bool short_of_room() const;
  [[nodiscard]] bool rounds_are_current() const { return covered_activity_ == parts_.engine.activity(); }
  [[nodiscard]] Duration next_round_at() const;
  [[nodiscard]] Duration next_stop_round_at() const;
  Duration poll_round(const Quantum& quantum, bool stopping, Duration now);
  void begin(Duration now);
  /// Into `snapshot_`. Returns false if the federate's code fails, and it is quarantined.
  bool take(std::uint32_t federate);
  void write(std::uint32_t federate, Duration now);
  void finish();

  LeaderParts parts_;
  CommitGate& gate_;
  order::State& state_;
  Tables& tables_;
  LargeSnapshots large_;
  std::size_t small_round_bytes_;
  Duration interval_;
  Stage stage_ = Stage::idle;
  Round round_;
  history::Snapshot snapshot_;  // The last one written, for its memory.
  std::uint32_t written_ = 0;
  Duration started_at_;
  Duration spread_{};
  std::optional<Duration> stopping_since_;  // When the first round for this stop began.
  std::size_t round_bytes_ = 0;
  std::uint64_t logged_ = 0;
  std::uint64_t logged_before_round_ = 0;
  Duration worked_{};  // Since the last round began.
  std::optional<std::uint64_t> activity_at_start_;
  std::optional<std::uint64_t> covered_activity_;
};

}  // namespace tw::shard
