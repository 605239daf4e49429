#include "node/rehearsal.hpp"

#include "storage/slow_syncs.hpp"

namespace tw::node {

Duration Rehearsal::poll(shard::Worker& worker, const StoredCopies& copies) {
  if (faults_.empty()) return forever;
  const Time now = clock_.unskewed();
  if (now < conditions_until_) return conditions_until_ == forever ? forever : conditions_until_ - now;
  const Conditions conditions = conditions_at(faults_, node_, now);
  conditions_until_ = conditions.until;
  clock_.set_skew(conditions.skew);
  storage::set_least_sync_time(conditions.sync);
  set_lags(worker, copies, now);
  transport_.impair({.delay = conditions.delay, .loss = conditions.loss});
  for (const WorkerAddress peer : shim_.set_cut(conditions.cut)) worker.on_peer_connected(peer);
  return {};
}

void Rehearsal::set_lags(shard::Worker& worker, const StoredCopies& copies, Time now) {
  std::map<std::pair<ShardId, std::uint32_t>, Duration> lags;
  for (const Fault& fault : faults_) {
    for (const Placement& place : fault.late) {
      if (!copies.all().contains(place.shard)) continue;
      lags[{place.shard, place.federate}] += fault.active_at(now) ? fault.amount : Duration{};
    }
  }
  for (const auto& [place, lag] : lags) worker.set_lag(place.first, place.second, lag);
}

}  // namespace tw::node
