#pragma once

#include "shard/lead/leader_parts.hpp"
#include "shard/recover/round.hpp"

namespace tw::shard {

/// Writes rounds of snapshots into the log, a few federates at a time, so that no tag waits for one.
class Snapshotter {
 public:
  Snapshotter(const LeaderParts& parts, order::State& state, Tables& tables, order::Engine& engine,
              CommitGate& gate, const Round& last);

  void count_logged(std::size_t bytes) { logged_ += bytes; }
  /// With `hurry` it finishes as soon as it can a round that covers every step so far. Returns when to call
  /// it again.
  Duration poll(bool hurry, bool full, Duration now);
  /// Followers learn from a round which modules to load. Call a few times a second.
  void review_modules() {
    has_other_modules_ = order::scheduled_modules(state_) != round_.checkpoint.modules;
  }
  /// A recovery would have no step to run again.
  [[nodiscard]] bool covers_everything() const { return covered_activity_ == parts_.engine.activity(); }

 private:
  enum class Stage : std::uint8_t { idle, writing, committing };

  /// How things stood at a federate's last snapshot, or when this leader took over.
  struct Saved {
    Tag floor;
    std::uint64_t logged = 0;
    std::size_t backlog = 0;     // If that snapshot was in the last round.
    bool lacked_memory = false;  // A later one has.
  };

  /// A sink's messages before that time were all in the log by that entry.
  struct Past {
    Time before{};
    Index entry = 0;
  };

  /// In the open batch.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool short_of_room() const;
  /// The first entry that a receiver, sink or durable subscriber has yet to take.
  [[nodiscard]] Index first_untaken() const;
  [[nodiscard]] bool next_round_is_small() const;
  [[nodiscard]] Duration next_round_for_room_at() const;
  [[nodiscard]] bool is_worth_saving(std::uint32_t federate) const;
  [[nodiscard]] Duration next_round_at() const;
  [[nodiscard]] Duration next_hurried_round_at() const;
  void begin(Duration now);
  void drop_delivered_spans(std::uint32_t sink);
  void write(std::uint32_t federate);
  void finish();

  LeaderParts parts_;
  order::State& state_;
  Tables& tables_;
  order::StateLog& states_;
  order::Binder& binder_;
  CommitGate& gate_;
  Duration interval_;
  bool full_ = false;  // The shard is out of room.
  bool has_other_modules_ = false;
  Stage stage_ = Stage::idle;
  Round round_;
  history::Snapshot snapshot_;  // The last one written, for its memory.
  std::uint32_t written_ = 0;
  Duration started_at_;
  Duration busy_at_ = started_at_;   // When the last round began that could let go of something new.
  std::optional<Index> lagging_at_;  // Where the slowest reader was at the last round, if it was behind.
  Duration spread_{};
  std::optional<Duration> hurried_since_;  // When the first of an unbroken run of hurried rounds began.
  std::size_t round_bytes_ = 0;
  std::uint64_t logged_ = 0;
  std::uint64_t logged_before_round_ = 0;
  std::vector<Saved> saved_;
  std::map<std::uint32_t, Past> past_;
  std::uint64_t activity_at_start_ = 0;
  std::optional<std::uint64_t> covered_activity_;
};

}  // namespace tw::shard
