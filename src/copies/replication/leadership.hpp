#pragma once

#include <vector>

#include "replication/succession.hpp"

namespace tw::replication {

/// One term as leader: feeds the followers, and commits.
class Leadership {
 public:
  explicit Leadership(Local& local);
  Leadership(const Leadership&) = delete;
  Leadership& operator=(const Leadership&) = delete;

  void on_ack(CopyId from, const Ack& ack);
  void on_restarted(CopyId copy);
  /// That copy's log ends there. The first commit would otherwise take a round trip more, to find that out.
  void feed_after(CopyId copy, Position end);
  void suspect(CopyId copy);
  /// Returns false once the leader is cut off, and must step down.
  bool poll(bool retiring);
  /// Returns whether it sent anything.
  bool catch_up(const Quantum& quantum);

  [[nodiscard]] Index held() const { return std::max(held_, local_.committed()); }
  [[nodiscard]] CopyId heir() const { return succession_.heir(); }
  [[nodiscard]] bool accepts_proposals() const;
  [[nodiscard]] Status status() const;

 private:
  Follower& follower(CopyId copy);
  void advance_commit();
  bool one_follower_will_do();
  [[nodiscard]] bool is_needed(const Follower& peer) const;

  Local& local_;
  std::vector<Follower> followers_;
  Succession succession_{local_, followers_};
  Index held_ = 0;
  CopyId quickest_ = none;           // The follower that last was the first to hold an entry.
  Duration unheld_since_ = forever;  // Since when `held` has stood short of an awaited entry.
  Duration usual_wait_{};
  Duration supported_at_;  // When a follower that counts was last heard.
};

}  // namespace tw::replication
