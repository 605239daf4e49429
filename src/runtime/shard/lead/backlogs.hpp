#pragma once

#include <vector>

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// The inputs that wait in a full shard, and what it takes to work them off.
class Backlogs {
 public:
  explicit Backlogs(const LeaderParts& parts);

  /// Call before the others. The shard has `stored` bytes in all.
  void look(std::uint64_t stored);
  /// Where the bulk of the waiting inputs begins, if they are a backlog, or else the oldest event. A federate
  /// that waits with little must not keep the others from making room. Those before `from` do not count.
  [[nodiscard]] Time start(Time from = Time::min()) const;
  /// For each federate, the tag at which the latest backlog stands that it has or feeds, or Time::min(). A
  /// backlog counts only while those that wait before it have grown by little since the shard became full.
  [[nodiscard]] std::vector<Time> needs() const;

 private:
  struct Waiter {
    Time next{};
    std::uint64_t bytes = 0;
    std::uint32_t federate = 0;
    friend auto operator<=>(const Waiter&, const Waiter&) = default;
  };

  [[nodiscard]] Time start_of_growth() const;
  /// A waiter with no more than this is not what fills the shard.
  [[nodiscard]] std::uint64_t most_negligible() const;

  LeaderParts parts_;
  std::vector<std::uint64_t> least_bytes_;  // That each federate has had waiting.
  std::vector<Waiter> waiters_;             // Oldest first.
  std::uint64_t total_ = 0;
  std::uint64_t stored_ = 0;
};

}  // namespace tw::shard
