#pragma once

#include <deque>

#include "tagwarden/time.hpp"

namespace tw::replication {

/// Chooses the election timeout. On hosts that are short of processor time, copies that are alive fall silent
/// for longer than the usual one, again and again. Each election then costs a replay, which makes it worse.
/// So the timeout is at least twice the third longest silence of the last ten seconds.
class Patience {
 public:
  explicit Patience(Duration usual) : usual_(usual), timeout_(usual) {}

  /// A copy that should be heard every heartbeat has been heard again.
  void note_silence(Duration lasted, Duration now);
  void forget_old_silences(Duration now);
  [[nodiscard]] Duration usual() const { return usual_; }
  [[nodiscard]] Duration timeout() const { return timeout_; }

 private:
  struct Silence {
    Duration lasted;
    Duration ended_at;
  };

  void reconsider();

  Duration usual_;
  Duration timeout_;
  std::deque<Silence> silences_;  // Those longer than `usual_`.
};

}  // namespace tw::replication
