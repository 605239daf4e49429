#pragma once

// A copy that moves from a live node is filled before it gets its place, so the shard keeps three copies
// meanwhile. Until then it takes no part in the consensus, and gets only committed entries. It then starts as
// a replaced disk does, and the others bear its log out as they would one that a change has made.

#include "shard/move/messages.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

/// The new holder's part. It sets the pace.
class Filling {
 public:
  explicit Filling(const CopyContext& copy) : copy_(copy) {}

  /// That worker leads. One that has just taken over learns from the answer that the filling has begun.
  void on_invitation(WorkerAddress from, const Invitation& invitation);
  void on_notice(const FillNotice& notice);
  /// Throws DecodeError.
  void on_portion(FillPortion portion);
  /// Returns when to call it again.
  Duration poll(Duration now);
  [[nodiscard]] bool is_abandoned() const;
  /// Call before the consensus first sees the log.
  void finish();

 private:
  const CopyContext& copy_;
  std::optional<WorkerAddress> leader_;
  Duration invited_at_ = copy_.monotonic();
  Duration allowance_{};  // For the large portion that is on its way.
  Duration ask_at_{};
  Index before_last_portion_ = 0;
};

/// The leader's part.
class Filler {
 public:
  Filler(const CopyContext& copy, replication::CopyId filled, WorkerAddress home)
      : copy_(copy), filled_(filled), home_(home) {}

  [[nodiscard]] replication::CopyId copy() const { return filled_; }
  [[nodiscard]] WorkerAddress home() const { return home_; }
  void on_request(Index after, Index committed);
  /// For spare time. Returns whether it sent anything.
  bool feed(Index committed);
  /// The new holder has asked lately.
  [[nodiscard]] bool is_heard() const;
  /// It lacks only the last moment's entries.
  [[nodiscard]] bool is_level() const;

 private:
  /// The last portion that had entries, until the new holder asks for others.
  struct Sent {
    Index after = 0;
    Duration at{};
    Duration patience{};
  };

  /// The next portion, as far as the disk has given it.
  struct Gathered {
    FillPortion portion;
    Index last = 0;
    std::uint64_t bytes = 0;
  };

  const CopyContext& copy_;
  replication::CopyId filled_;
  WorkerAddress home_;
  std::optional<Index> wanted_after_;
  std::optional<Gathered> gathered_;
  std::optional<Sent> sent_;
  std::optional<Duration> round_trip_;  // The least that a portion has taken.
  Index goal_ = 0;                      // What was committed at `goal_set_at_`.
  std::optional<Duration> goal_set_at_;
  std::optional<Duration> has_all_of_;  // It has all that was committed then.
  Duration asked_at_{};
  std::uint64_t logged_bytes_ = copy_.counters.logged_bytes;
};

}  // namespace tw::shard
