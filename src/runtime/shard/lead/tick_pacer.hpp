#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Paces the ticks of a shard that is far behind the clock. Sources wait for nobody, so left alone they would
/// turn the whole outage into uncommitted work, which slows whatever the others wait for. Only
/// megabytes of that hold a tick back, and never for long: a least speed always gains on the clock.
class TickPacer {
 public:
  explicit TickPacer(const LeaderParts& parts) : parts_(parts) {}

  /// Its ticks are so long overdue that they run in spare time.
  [[nodiscard]] bool is_far_behind() const { return behind_.has_value(); }
  /// Commits are not so far behind that more work should wait for them.
  [[nodiscard]] bool commits_keep_up() const;
  /// So little is uncommitted that more of a surge would not make punctual work late.
  [[nodiscard]] bool has_room_for_surge() const;

  void begin_slice();
  /// A shard with no work left is not behind.
  void end_slice(bool has_work);

 private:
  struct Behind {
    Time since{};
    Duration by{};  // At that time.
    Time least_horizon{};
    Time reviewed{};
  };

  [[nodiscard]] Time least_horizon() const;

  LeaderParts parts_;
  std::optional<Behind> behind_;
};

}  // namespace tw::shard
