#pragma once

#include <cstdint>

#include "tagwarden/time.hpp"

namespace tw::order {

/// Notices when much of a shard's work is on messages that have long been queued, and how far that has got.
/// A few federates with a backlog do not count, since the others must not wait for them.
class BacklogFront {
 public:
  /// A step has taken a message, and `next` is behind it in the queue.
  void count_step(Tag next, Time now) {
    ++steps_;
    if (next.time >= now - stale) return;
    ++backed_up_;
    ages_ += static_cast<double>((now - next.time).count());
  }

  void end_sweep(Time now) {
    // A small sweep between two ticks says nothing.
    small_sweeps_ = steps_ < many ? small_sweeps_ + 1 : 0;
    if (backed_up_ >= many && longest_chain * backed_up_ >= steps_) {
      position_ = now - Duration{static_cast<Duration::rep>(ages_ / backed_up_)};
    } else if (small_sweeps_ == 0 || small_sweeps_ > most_small_sweeps) {
      clear();
    }
    steps_ = backed_up_ = 0;
    ages_ = 0;
  }
  void clear() { position_ = forever; }

  /// The mean of the next tags in those queues; `forever` if the shard is not swamped.
  [[nodiscard]] Time position() const { return position_; }

 private:
  static constexpr Duration stale = std::chrono::milliseconds{20};
  static constexpr std::uint32_t many = 32;
  /// Only the first federate of a chain has a queue.
  static constexpr std::uint64_t longest_chain = 16;
  static constexpr std::uint64_t most_small_sweeps = 16;

  std::uint32_t steps_ = 0;
  std::uint32_t backed_up_ = 0;
  double ages_ = 0;
  std::uint64_t small_sweeps_ = 0;
  Time position_ = forever;
};

}  // namespace tw::order
