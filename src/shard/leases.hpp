#pragma once

// A step's outcome follows from its inputs, unless a timeout or something else from outside decided it. So a
// batch with no such decision need not wait for the disks: if a power loss takes it, the next leader works it
// out again from the same inputs. That leader must then wait for them, and a lease says for which tags.

#include <deque>

#include "history/notes.hpp"

namespace tw::shard {

/// Works out which commit each of a leader's batches has to wait for.
class Leases {
 public:
  /// That entry has a decision, or has ended the leases. Nothing after it leaves before it is committed.
  void barrier(Index index) { barrier_ = index; }
  void grant(Index index, Time until) { granted_.push_back({index, until}); }
  void revoke(Index index) {
    granted_.clear();
    barrier(index);
  }

  /// For the entry at `index`, when no step so far is later than `furthest`.
  Index commit_needed(Index index, Time furthest) {
    while (!granted_.empty() && granted_.front().until <= furthest) granted_.pop_front();
    return granted_.empty() ? index : std::max(barrier_, granted_.front().index);
  }

 private:
  struct Granted {
    Index index = 0;
    Time until{};
  };

  std::deque<Granted> granted_;
  Index barrier_ = 0;
};

}  // namespace tw::shard
