#pragma once

#include "replication/feeder.hpp"

namespace tw::replication {

/// What a leader knows of another copy.
struct Follower {
  /// In election timeouts.
  static constexpr int greatest_current_lag = 4;

  CopyId id;
  Feeder feeder;
  Ack latest;
  Index counted = 0;  // Synced there, and good toward a commit.
  /// Lag is measured in time: the follower has all that the leader had at `caught_up_at`.
  Duration caught_up_at = long_ago;
  Index goal = 0;
  Duration goal_set_at{};
  bool was_current = false;  // At its latest answer.
  Duration unfit_at{};       // When it was last seen limping, or unable to lead.

  [[nodiscard]] bool is_current(const Local& local) const {
    return latest.counts && feeder.responsive() &&
           local.now() - caught_up_at < greatest_current_lag * local.settings().election_timeout;
  }
};

}  // namespace tw::replication
