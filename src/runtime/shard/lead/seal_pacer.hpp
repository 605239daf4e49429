#pragma once

#include "shard/lead/leader_parts.hpp"
#include "shard/serve/subscriptions.hpp"

namespace tw::shard {

/// A batch of this size is sealed at once.
inline constexpr std::size_t full_batch_bytes = std::size_t{1} << 20U;

/// Says how long the open batch stays open. A commit costs much the same whatever its size.
class SealPacer {
 public:
  SealPacer(const LeaderParts& parts, order::Engine& engine, const Subscriptions& subscriptions)
      : parts_(parts), engine_(engine), subscriptions_(subscriptions) {}

  /// On the monotonic clock. `has_work`: some federate could run now.
  [[nodiscard]] Duration next_seal_at(bool has_work) const;
  /// It has just taken that long to add federates' states to a batch.
  void saved_states(Duration took, Duration now);
  /// `bytes` is zero if there was nothing to log.
  void sealed(std::size_t bytes, Duration now);

 private:
  [[nodiscard]] Duration spaced_seal_at(bool has_work) const;
  [[nodiscard]] bool has_news_for_subscribers() const;
  /// Whether anything outside the shard waits for the open batch.
  [[nodiscard]] bool is_awaited() const;

  LeaderParts parts_;
  order::Engine& engine_;
  const Subscriptions& subscriptions_;
  Duration sealed_at_ = Duration::min();
  Time sealed_time_ = Time::min();  // The same moment, in local time.
  Duration next_save_at_ = Duration::min();
  std::uint64_t sealed_results_ = 0;
  std::uint64_t sealed_close_calls_ = 0;
  std::uint64_t sealed_subscribed_ = 0;
};

}  // namespace tw::shard
