#include "web/trend.hpp"

#include <cmath>

#include "base/units.hpp"
#include "report/spans.hpp"

namespace tw::web {

void Trend::add(NodeId node, const protocol::Reading& reading, Time now) {
  Last& last = nodes_[node];
  if (last.process == 0) last = {reading.status.process, reading.sent_bytes, now};
  if (last.process != reading.status.process)
    last = {.process = reading.status.process, .sent_at = last.sent_at};

  for (const auto& [shard, counts] : reading.counts) {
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
  leaderless_.insert(shard);
  if (!leaderless_before_.contains(shard)) return;
  const double seconds = in_seconds(std::max(now - open_.from, Duration{}));
  metrics::row(open_.counts.budgets, budget).owed += std::llround(per_second * seconds);
}

void Trend::end_round(Time now) {
  open_.until = now;
  leaderless_before_ = std::exchange(leaderless_, {});
  // The first has only the readings that the next are measured from.
  if (!std::exchange(first_round_, false)) rounds_.push_back(std::move(open_));
  if (rounds_.size() > rounds_kept) rounds_.pop_front();
  open_ = {.from = now};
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
