#include "metrics/recorder.hpp"

namespace tw::metrics {

void Recorder::add(const ShardSpec& shard) {
  std::vector<Row>& rows = shards_.emplace(shard.id, Shard{{legend_, shard}}).first->second.rows;
  for (const FederateSpec& federate : shard.federates) {
    rows.push_back({federate.budget, legend_.class_of(shard, federate)});
    // A series that exists from the start shows its first rise.
    row(counts_.classes, rows.back().federate_class);
    if (federate.budget != none) row(counts_.budgets, federate.budget);
  }
  budget_rows_.resize(legend_.budgets.size());
  for (std::uint32_t place = 0; place < counts_.budgets.size(); ++place)
    budget_rows_[counts_.budgets[place].id] = place;
}

void Recorder::reviewed(const ShardSpec& shard, Time now, std::span<const protocol::Owing> behind) {
  shards_.at(shard.id).tally.review(now, behind, [this](std::uint32_t budget, std::uint64_t missed) {
    counts_.budgets[budget_rows_[budget]].owed += missed;
  });
}

protocol::ShardStatus Recorder::complete(ShardId shard, protocol::ShardStatus status, Duration now) {
  shards_.at(shard).tally.describe(status, node_, now);
  return status;
}

void Recorder::publish(Duration now, const shard::Counters& traffic,
                       const std::function<protocol::ShardStatus(ShardId)>& status_of) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return;
  if (now >= next_census_) {
    next_census_ = now + std::chrono::seconds{1};
    for (const auto& [shard, kept] : shards_) published_.copies[shard] = status_of(shard);
  }
  published_.counts = counts_;
  published_.traffic = traffic;
  published_at_ = now;
}

void Recorder::add_to(Figures& figures, Duration now) const {
  const std::lock_guard lock{mutex_};
  metrics::add(figures.counts, published_.counts);
  figures.traffic += published_.traffic;
  figures.silence = std::max(figures.silence, now - published_at_);
  if (now - published_at_ < patience)
    figures.copies.insert(published_.copies.begin(), published_.copies.end());
}

}  // namespace tw::metrics
