#pragma once

// The restart rule. A copy cannot tell an old disk from a current one, so it may have forgotten entries that
// it acknowledged and votes that it gave. Each of those is also known to one of the others, but not to a
// particular one, so it must hear from both before it takes part again.
//
// Asking each once is not enough. An acknowledgement from before the restart may still complete a commit
// after one peer has answered, and the leader may lose that entry in a crash before it answers in turn, which
// leaves a committed entry on one disk. So the first round only makes both peers void what they were told,
// and the answers of later rounds say where the log must reach.

#include <array>

#include "replication/local.hpp"

namespace tw::replication {

class Recovery {
 public:
  Recovery(Local& local, DiskState disk, bool first_start);

  /// Returns false if the report answers another incarnation. The caller adopts its term.
  bool on_report(CopyId from, const Report& report);
  /// Returns true once the copy may vote and count toward commits.
  bool poll();

  /// Whether the log is known to fall short of another.
  [[nodiscard]] bool needs_entries() const;
  [[nodiscard]] Status status() const;

 private:
  struct Peer {
    std::optional<Report> latest;
    /// The least end reported after the first round. Each covers all that this copy helped to commit, and
    /// the least stays within reach when the peer moves on or loses an unsynced tail.
    std::optional<Position> least_end;
  };

  void ask();
  [[nodiscard]] bool answered(CopyId peer, std::uint64_t round) const;
  [[nodiscard]] std::optional<Position> target() const;
  [[nodiscard]] bool has_history() const;
  [[nodiscard]] bool empty(DiskState disk) const;
  [[nodiscard]] bool too_many_empty() const;
  [[nodiscard]] bool may_found() const;
  [[nodiscard]] bool caught_up() const;

  Local& local_;
  DiskState disk_;
  bool first_start_;
  Hello hello_;
  Duration asked_at_ = long_ago;
  std::optional<Duration> first_answer_at_;
  std::array<Peer, max_copies> peers_;
  std::uint32_t rounds_with_too_many_empty_ = 0;
  bool joining_ = false;  // Only the ballot remains to be synced.
};

}  // namespace tw::replication
