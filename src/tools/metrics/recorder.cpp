#include "metrics/recorder.hpp"

namespace tw::metrics {

void Recorder::add(const ShardSpec& shard) {
  shards_.emplace(shard.id, Shard{{legend_, shard}, {legend_, shard}});
}

void Recorder::Shard::recall_write_off(std::uint32_t federate) {
  tally.recall_write_off(federate, Time{committed[numbering.written_off(federate)]} - Duration{1});
}

void Recorder::set_serving(const ShardSpec& shard, bool serving) {
  Shard& kept = shards_.at(shard.id);
  kept.serving = serving;
  if (!serving) return;
  kept.tally.begin();
  for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate)
    kept.recall_write_off(federate);
}

void Recorder::reviewed(const ShardSpec& shard, Time now, std::span<const protocol::Owing> behind,
                        shard::Totals& totals) {
  Shard& kept = shards_.at(shard.id);
  kept.tally.review(now, behind, [&](std::uint32_t federate, std::uint64_t missed, Time through) {
    totals.change(kept.numbering.budget_of(federate) + Numbering::owed) += missed;
    totals.change(kept.numbering.written_off(federate)) = through.count() + 1;
  });
}

void Recorder::commit(const ShardSpec& shard, std::span<const history::Total> totals) {
  Shard& kept = shards_.at(shard.id);
  for (const auto& [number, value] : totals) {
    kept.committed.at(number) = value;
    if (number >= kept.numbering.written_off(0))
      kept.recall_write_off(number - kept.numbering.written_off(0));
  }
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
    published_.copies.clear();
    for (const auto& [shard, kept] : shards_) published_.copies[shard] = status_of(shard);
  }
  published_.counts.clear();
  for (const auto& [shard, kept] : shards_) {
    if (kept.serving) published_.counts.push_back({shard, kept.numbering.read(kept.committed)});
  }
  published_.traffic = traffic;
  published_at_ = now;
}

void Recorder::add_to(Figures& figures, Duration now) const {
  const std::lock_guard lock{mutex_};
  figures.traffic += published_.traffic;
  figures.silence = std::max(figures.silence, now - published_at_);
  if (now - published_at_ >= patience) return;
  figures.counts.insert(figures.counts.end(), published_.counts.begin(), published_.counts.end());
  figures.copies.insert(published_.copies.begin(), published_.copies.end());
}

}  // namespace tw::metrics
