#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "base/quantum.hpp"
#include "history/notes.hpp"
#include "model/shard_spec.hpp"

namespace tw::shard {

/// The kinds of work that no deadline waits for.
enum class Background : std::uint8_t {
  overdue_steps,
  link_backlog,
  lagging_copies,
  replay,
  incident_log,
  lagging_subscribers,
  overtaken_messages,
  new_code,
};

/// How long a shard's work may wait for more to share its wake-up, its batch and its packets: a quarter of
/// the time that a hop may take. A tick that has waited so long must still be well within its hold's
/// tolerance.
inline Duration flush_time(const ShardSpec& spec) {
  const Duration hop = std::min(spec.hop, history::hold_tolerance * 4 / 5);
  return (hop + std::min(spec.spare, hop)) / 4;
}

/// Shares a worker's thread. Live work comes first. Background work gets the time that is left, and a fixed
/// part of the thread if none is.
class Scheduler {
 public:
  /// A turn has one of each kind. A hop waits for several turns, and a timeout for one.
  static constexpr Duration quantum = history::hold_tolerance / 20;
  /// Punctual work may take so many times as long as any other.
  static constexpr int live_share = 4;

  /// Does some work of that kind. Returns whether there was any.
  using Job = std::function<bool(Background, const Quantum&)>;

  explicit Scheduler(Clock& clock) : clock_(clock) {}

  /// Gives live work its quantum. `has_rested` is whether the thread may have slept since the last.
  template <class Work>
  void run_live(bool has_rested, Work work) {
    const Duration start = begin_turn(has_rested);
    work(Quantum{clock_, length()});
    worked_ = clock_.monotonic() - start;
  }
  /// Gives background work a quantum, if live work is `done` or that is owed. Returns whether there was any.
  bool run_background(bool done, const Job& job);

 private:
  /// Of a thread on which every kind has work, by Background.
  static constexpr std::array shares{8, 8, 4, 1, 4, 4, 1, 1};

  Duration begin_turn(bool has_rested);
  /// On a slow host the rest of a turn would leave a usual quantum little of the thread.
  [[nodiscard]] Duration length() const {
    return std::clamp(2 * overhead_, quantum, history::hold_tolerance / 4);
  }

  Clock& clock_;
  Duration began_{};
  Duration worked_{};    // In the quanta of this turn.
  Duration overhead_{};  // About the least that the rest of a turn has lately taken.
  Duration owed_at_ = Duration::min();
  // The time that each kind has had, divided by its share. One that has no work saves nothing up.
  std::array<Duration, shares.size()> used_{};
  Duration level_{};
};

}  // namespace tw::shard
