#pragma once

// To the consensus, a copy that moves is one that restarts with an empty disk. That is safe if the holder
// before it is never heard again, so each copy that stays fences that one on its disk before it says a word
// to the next. The restart rule makes the newcomer hear from both of them before it counts.
//
// A copy with an old disk may have forgotten a fence. But it too must hear from both of the others that it
// knows of, of which one has stayed, and each frame says which roster its sender has.

#include <array>

#include "base/roster.hpp"
#include "replication/consensus.hpp"

namespace tw::replication {

/// Whether a log with that ballot is the one that `node` holds under `roster`, which is no older than the
/// ballot's. If not, it is from an earlier tenure, and an empty one must take its place.
[[nodiscard]] bool is_log_of(const storage::Ballot& ballot, const Roster& roster, NodeId node);

/// Stands between one copy's consensus, which knows the others by number, and the workers that hold them.
class Membership {
 public:
  /// Sends the three parts as one frame. `body` may be null.
  using Transmit =
      std::function<void(WorkerAddress to, ByteView stamp, ByteView head, const SharedBytes& body)>;

  /// `roster` gives `self` a copy, and `log` is that copy's.
  Membership(Roster roster, WorkerAddress self, std::size_t nodes, storage::Log& log, Transmit transmit);

  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] CopyId self() const { return self_; }
  /// This copy has moved to another holder. It takes no further part.
  [[nodiscard]] bool is_fenced() const { return roster_.holders[self_] != seat_; }
  /// The other copy that this worker holds, or `none`.
  [[nodiscard]] CopyId peer_at(WorkerAddress address) const;

  /// The consensus sends through this.
  void send(CopyId to, ByteView head, const SharedBytes& body);
  /// Passes a frame on if it is from the holder of another copy. Returns which, or `none`. Throws
  /// DecodeError.
  CopyId receive(WorkerAddress from, ByteView frame, Consensus& consensus, Duration now);
  /// `roster` has been committed. An old one is ignored.
  void adopt(const Roster& roster, Consensus& consensus, Duration now);

  /// Whether the shard can spare that copy, by what its leader knows.
  [[nodiscard]] bool can_replace(CopyId copy, const Status& status) const;
  /// Whether a leader should put a committed roster in force now. An earlier leader may have logged it, and a
  /// copy that is to stay may have lost its disk since. The former holder then has to serve until that one is
  /// back.
  [[nodiscard]] bool is_timely(const Roster& next, const Status& status) const;

 private:
  /// The first roster in which this copy and that one both had their present holders.
  [[nodiscard]] std::uint32_t together_since(CopyId peer) const;
  bool is_fence_saved(CopyId peer);
  void transmit(WorkerAddress to, bool with_roster, ByteView head, const SharedBytes& body);
  void save();

  Roster roster_;
  CopyId self_;
  Holder seat_;
  std::size_t nodes_;
  storage::Log& log_;
  Transmit transmit_;
  std::uint32_t saved_version_ = 0;
  std::array<std::uint32_t, copies_to_move_one> versions_{};  // As each copy last stated.
  Bytes stamp_;
};

}  // namespace tw::replication
