#pragma once

#include <deque>

#include "base/quantum.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/recover/side_thread.hpp"

namespace tw::shard {

/// So that snapshots stay a bounded share of the log.
inline constexpr std::uint64_t logged_per_saved_byte = 3;
/// Between snapshots, however little happens, so that the log can be trimmed.
inline constexpr Duration longest_snapshot_interval = std::chrono::seconds{10};

/// Takes the snapshots of federates whose state and queues are too large for a quantum, and never stops them
/// for it. The side thread runs a second instance of each over the log, from its last snapshot to a mark, and
/// saves that one. The result goes into the log in pieces. Rounds list such a federate as a straggler.
class LargeSnapshots {
 public:
  LargeSnapshots(const LeaderParts& parts, Tables& tables, const Replayer& replayed,
                 const LongWork& long_work, Duration now);

  /// Whether a round must leave the federate out. `logged` counts the log's bytes.
  [[nodiscard]] bool leaves_out(std::uint32_t federate, std::uint64_t logged) const;
  /// A round has saved it.
  void saved_in_round(std::uint32_t federate, std::uint64_t logged, Duration now);
  /// Begins on those of a round's stragglers for which that is worth it.
  void consider(std::span<const history::Straggler> stragglers, bool stopping, std::uint64_t logged,
                Duration now);
  /// At the last `consider`, some large state had steps since its snapshot.
  [[nodiscard]] bool owes_state() const { return owes_state_; }
  [[nodiscard]] bool is_under_way() const { return work_.has_value(); }

  /// Returns whether it has more to do at once. Otherwise the log or the side thread will wake the worker.
  bool poll(const Quantum& quantum, bool stopping, std::uint64_t logged, Duration now);

 private:
  enum class Stage : std::uint8_t { catching_up, reaching_mark, writing };

  /// It changes with every step.
  using Progress = std::pair<Tag, bool>;

  struct Saved {
    Progress progress;
    std::uint64_t logged = 0;
    Duration at{};
    bool by_this_leader = false;
    bool in_rounds = false;  // Its steps came out differently on the side thread, so only it can save itself.
  };

  struct Taken {
    std::uint32_t federate = 0;
    Progress progress;
    history::AppendBuffer packed;
    std::size_t state_bytes = 0;
    std::optional<std::string> difference;
    std::optional<std::string> save_failure;
  };

  struct Work {
    std::unique_ptr<Replayer> second;
    std::optional<std::string> failure;
    std::deque<Taken> taken;
  };

  [[nodiscard]] Progress progress_of(std::uint32_t federate) const;
  [[nodiscard]] std::size_t backlog_of(std::uint32_t federate) const;
  [[nodiscard]] bool has_long_backlog(std::uint32_t federate) const;
  [[nodiscard]] bool can_shorten_replay(std::uint32_t federate) const;
  [[nodiscard]] bool is_left_to_rounds(std::uint32_t federate) const;
  [[nodiscard]] bool has_large_state(std::uint32_t federate) const;
  [[nodiscard]] bool is_needless(bool stopping) const;
  void feed(const Quantum& quantum);
  void mark();
  static void take(Work& work, std::uint32_t federate);
  bool write(const Quantum& quantum, bool stopping, std::uint64_t logged, Duration now);
  void conclude(const Taken& taken, std::uint64_t logged, Duration now);
  void leave_to_rounds(std::uint32_t federate, const std::string& reason);

  LeaderParts parts_;
  Tables& tables_;
  const Replayer& replayed_;
  LongWork long_work_;
  std::vector<Saved> saved_;
  bool owes_state_ = false;

  std::optional<SideWork<Work>> work_;
  std::vector<std::uint32_t> chosen_;  // In order.
  Stage stage_ = Stage::catching_up;
  Index through_ = 0;        // The side thread needs the log up to here. From the second stage on, the mark.
  std::size_t gaps_ = 0;     // That it knows of.
  std::size_t written_ = 0;  // Of the first snapshot that is left.
  bool awaits_commit_ = false;
  std::size_t allowance_ = 0;  // What more may be written before the next commit.
  std::uint64_t logged_with_pieces_ = 0;
};

}  // namespace tw::shard
