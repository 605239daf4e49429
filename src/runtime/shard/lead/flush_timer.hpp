#pragma once

#include "base/pace.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/scheduler.hpp"
#include "shard/serve/subscriptions.hpp"

namespace tw::shard {

/// A batch of this size is sealed at once.
inline constexpr std::size_t full_batch_bytes = std::size_t{1} << 20U;

/// Says when the open batch is sealed. A batch costs much the same whatever its size, so each record may wait
/// for a share of its slack, and the one with the least sends them all. A shard that has been quiet sends
/// at once.
class FlushTimer {
 public:
  FlushTimer(const LeaderParts& parts, const Subscriptions& subscriptions)
      : parts_(parts), subscriptions_(subscriptions), pace_(flush_time(parts.spec)) {}

  /// On the monotonic clock. `has_work`: some live federate could run now.
  [[nodiscard]] Duration due_at(bool has_work) const;
  [[nodiscard]] bool has_news_for_subscribers() const;
  /// It has more to send than one batch in each flush time.
  [[nodiscard]] bool is_crowded() const { return pace_.next() > parts_.engine.now(); }
  /// In local time. If it is crowded and all its batches are out, nothing can leave before its next flush.
  [[nodiscard]] Time idle_until() const;
  /// Steps for the open batch took that long.
  void count_work(Duration took) { worked_ += took; }
  /// Call just before the open batch is sealed.
  void seal(Duration now);

 private:
  enum class Slack : std::uint8_t {
    none,       // What was announced to another shard has used up its time.
    unusable,   // A client or a loop may do nothing more until it has the answer, so nothing would gather.
    planned,    // Another shard or a sink waits.
    unlimited,  // Nobody does.
  };

  [[nodiscard]] Slack least_slack() const;

  LeaderParts parts_;
  const Subscriptions& subscriptions_;
  Pace pace_;
  Slack sealed_slack_ = Slack::unlimited;
  Duration sealed_at_ = Duration::min();
  Time sealed_time_{};  // The same moment, in local time.
  Duration worked_{};
  std::uint64_t sealed_results_ = 0;
  std::uint64_t sealed_announcements_ = 0;
  std::uint64_t sealed_subscribed_ = 0;
};

}  // namespace tw::shard
