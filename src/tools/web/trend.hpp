#pragma once

#include <deque>
#include <map>
#include <set>

#include "metrics/counts.hpp"
#include "protocol/directory.hpp"

namespace tw::web {

/// Turns the shards' running totals into the whole federation's counts for each of the last rounds.
class Trend {
 public:
  static constexpr std::size_t rounds_kept = 120;

  struct Round {
    Time from{};
    Time until{};
    metrics::Counts counts;
    /// By budget: work that was due in this round, and that a later one counts since it was made up late.
    std::map<std::uint32_t, std::uint64_t> put_off{};
  };

  Trend(std::size_t nodes, Time now) : nodes_(nodes), open_{.from = now} {}

  void add(NodeId node, const protocol::Reading& reading, Time now);
  /// No node counts such a shard's work. It is missed if the last round saw no leader either: a takeover may
  /// be far shorter than a round, and the new leader counts the ticks that it makes up. What a leader turns
  /// out to have counted is taken back.
  void add_leaderless(ShardId shard, std::uint32_t budget, double per_second, Time now);
  void end_round(Time now);

  [[nodiscard]] const std::deque<Round>& rounds() const { return rounds_; }
  /// The rounds that ended in the last `span`, as one.
  [[nodiscard]] Round recent(Duration span) const;
  [[nodiscard]] metrics::Counts totals() const;
  [[nodiscard]] double sent_bytes_per_second(NodeId node) const { return nodes_[node].sent_per_second; }

 private:
  struct Last {
    std::uint64_t process = 0;  // Zero: it has not been heard.
    std::uint64_t sent_bytes = 0;
    Time sent_at{};
    double sent_per_second = 0;
  };

  /// One budget's work in a shard, since that was first seen with no leader.
  struct Gap {
    Time from{};
    double per_second = 0;
    metrics::BudgetCounts counted;  // By its leaders, before the gap.
    std::uint64_t guessed = 0;
    std::map<Time, std::uint64_t> guesses;  // By the start of each round that is kept.
  };

  void settle(ShardId shard, std::uint32_t budget, const Gap& gap);

  std::vector<Last> nodes_;
  std::map<ShardId, metrics::Counts> shards_;
  /// By this round's readings. A leader's death shows at once, but its heir only in the next round.
  std::set<ShardId> led_;
  std::set<ShardId> leaderless_;
  std::map<std::pair<ShardId, std::uint32_t>, Gap> gaps_;
  Round open_;
  bool first_round_ = true;
  std::deque<Round> rounds_;
};

}  // namespace tw::web
