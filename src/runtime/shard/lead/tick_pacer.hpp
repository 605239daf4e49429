#pragma once

#include "shard/lead/leader_parts.hpp"
#include "shard/lead/links.hpp"

namespace tw::shard {

/// Paces the ticks of a shard that is far behind the clock. Sources wait for nobody, so left alone they would
/// turn the whole outage into queues and uncommitted work, which slow whatever the others wait for. Only
/// megabytes of those hold a tick back, and never for long: a least speed always gains on the clock.
class TickPacer {
 public:
  TickPacer(const LeaderParts& parts, const Links& links) : parts_(parts), links_(links) {}

  /// Its ticks are so long overdue that they run in spare time.
  [[nodiscard]] bool is_far_behind() const { return behind_.has_value(); }
  /// Commits are not so far behind that more work should wait for them.
  [[nodiscard]] bool commits_keep_up() const;

  /// Call before a slice of work. Tells the engine whether to let more ticks through.
  void hold_if_buried();
  /// Call after it.
  void review(bool has_work);

 private:
  struct Behind {
    Time since{};
    Duration by{};  // At that time.
    Time least_horizon{};
    Time reviewed{};
  };

  [[nodiscard]] Time least_horizon() const;
  [[nodiscard]] bool buries_readers();
  [[nodiscard]] bool has_deep_queues() const;

  LeaderParts parts_;
  const Links& links_;
  std::optional<Behind> behind_;
  bool held_ = false;
  bool deep_queues_ = false;
  Time next_look_ = Time::min();  // At the queues, which takes a pass over the federates.
};

}  // namespace tw::shard
