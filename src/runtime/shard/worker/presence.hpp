#pragma once

#include <functional>

#include "base/clock.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Keeps a worker's copies from passing for dead during a long turn, in which no heartbeat leaves.
class Presence {
 public:
  /// With zero, the signs are sent once.
  using GatherSigns = std::function<std::vector<Sign>(Duration repeat_for)>;

  /// Signs of life go out while this lasts, for no longer than its limit.
  class Excuse {
   public:
    Excuse(Presence& presence, Duration limit) : network_(presence.network_) {
      network_.repeat_signs(presence.gather_(limit));
    }
    ~Excuse() { network_.stop_repeating(); }
    Excuse(const Excuse&) = delete;
    Excuse& operator=(const Excuse&) = delete;

   private:
    Network& network_;
  };

  Presence(Network& network, Clock& clock, GatherSigns gather)
      : network_(network), clock_(clock), gather_(std::move(gather)) {}

  void begin_turn() { shown_at_ = clock_.monotonic(); }
  /// Call between pieces of work. Slow steps of several shards would otherwise add up to a timeout.
  void show_if_turn_is_long() {
    const Duration now = clock_.monotonic();
    if (now - shown_at_ < long_turn) return;
    shown_at_ = now;
    network_.send_signs(gather_({}));
  }

 private:
  /// Over the election timeout of a shard with deadlines, which is not to stay on so slow a thread.
  static constexpr Duration long_turn = std::chrono::milliseconds{100};

  Network& network_;
  Clock& clock_;
  GatherSigns gather_;
  Duration shown_at_{};
};

}  // namespace tw::shard
