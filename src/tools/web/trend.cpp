#include "web/trend.hpp"

#include <cmath>

#include "base/units.hpp"
#include "report/spans.hpp"

namespace tw::web {
namespace {

metrics::BudgetCounts counted_in(const std::map<ShardId, metrics::Counts>& shards, ShardId shard,
                                 std::uint32_t budget) {
  const auto counts = shards.find(shard);
  if (counts == shards.end()) return {};
  const auto row = std::ranges::find(counts->second.budgets, budget, &metrics::BudgetCounts::id);
  return row == counts->second.budgets.end() ? metrics::BudgetCounts{} : *row;
}

}  // namespace

void Trend::add(NodeId node, const protocol::Reading& reading, Time now) {
  Last& last = nodes_[node];
  if (last.process == 0) last = {reading.status.process, reading.sent_bytes, now};
  if (last.process != reading.status.process)
    last = {.process = reading.status.process, .sent_at = last.sent_at};

  for (const auto& [shard, counts] : reading.counts) {
    led_.insert(shard);
    metrics::Counts& known = shards_.try_emplace(shard, counts).first->second;
    metrics::Counts since = known;
    metrics::keep_greater(since, counts);
    metrics::subtract(since, std::exchange(known, since));
    metrics::add(open_.counts, since);
  }
  if (now - last.sent_at < std::chrono::milliseconds{500}) return;
  const std::uint64_t sent = reading.sent_bytes - std::min(last.sent_bytes, reading.sent_bytes);
  last.sent_per_second = static_cast<double>(sent) / in_seconds(now - last.sent_at);
  last.sent_bytes = reading.sent_bytes;
  last.sent_at = now;
}

void Trend::add_leaderless(ShardId shard, std::uint32_t budget, double per_second, Time now) {
  if (led_.contains(shard)) return;
  leaderless_.insert(shard);
  const auto [found, is_new] =
      gaps_.try_emplace({shard, budget}, Gap{now, per_second, counted_in(shards_, shard, budget)});
  if (is_new) return;
  Gap& gap = found->second;
  const std::uint64_t guess = std::llround(per_second * in_seconds(std::max(now - open_.from, Duration{})));
  metrics::row(open_.counts.budgets, budget).owed += guess;
  gap.guessed += guess;
  gap.guesses[open_.from] = guess;
  if (gap.guesses.size() > rounds_kept) gap.guesses.erase(gap.guesses.begin());
}

/// Readings are not taken just as rounds end, so it goes by whole rounds.
void Trend::settle(ShardId shard, std::uint32_t budget, const Gap& gap) {
  const metrics::BudgetCounts now = counted_in(shards_, shard, budget);
  const std::uint64_t counted = now.owed - gap.counted.owed;
  std::uint64_t late = counted - std::min(counted, now.on_time - gap.counted.on_time);
  double surplus =
      static_cast<double>(counted + gap.guessed) - gap.per_second * in_seconds(open_.from - gap.from);
  for (Round& round : rounds_) {
    const auto guess = gap.guesses.find(round.from);
    if (guess == gap.guesses.end() || 2 * surplus < static_cast<double>(guess->second)) continue;
    std::uint64_t& owed = metrics::row(round.counts.budgets, budget).owed;
    owed -= std::min(owed, guess->second);
    const std::uint64_t made_up = std::min(late, guess->second);
    round.put_off[budget] += made_up;
    late -= made_up;
    surplus -= static_cast<double>(guess->second);
  }
}

void Trend::end_round(Time now) {
  open_.until = now;
  // The first has only the readings that the next are measured from.
  if (!std::exchange(first_round_, false)) rounds_.push_back(std::move(open_));
  if (rounds_.size() > rounds_kept) rounds_.pop_front();
  open_ = {.from = now};
  for (const auto& [key, gap] : gaps_) {
    if (!leaderless_.contains(key.first)) settle(key.first, key.second, gap);
  }
  std::erase_if(gaps_, [this](const auto& gap) { return !leaderless_.contains(gap.first.first); });
  leaderless_.clear();
  led_.clear();
}

Trend::Round Trend::recent(Duration span) const {
  Round sum{open_.from, open_.from};
  for (const Round& round : rounds_) {
    if (round.until <= sum.until - span) continue;
    sum.from = std::min(sum.from, round.from);
    metrics::add(sum.counts, round.counts);
  }
  return sum;
}

metrics::Counts Trend::totals() const {
  metrics::Counts sum;
  for (const auto& [shard, counts] : shards_) metrics::add(sum, counts);
  return sum;
}

}  // namespace tw::web
