#include "shard/lead/sealer.hpp"

namespace tw::shard {
namespace {

// A batch that nobody waits for, such as arrivals that complete no tag, stays open for more.
// This is off the usual 10 ms grid, or it would often be sealed just ahead of an urgent one.
constexpr Duration unawaited_spacing = std::chrono::milliseconds{25};
// A state takes as long to save after one step as after thousands, so saving gets a quarter of the time at
// most.
constexpr int work_per_save = 3;
constexpr std::size_t full_batch_bytes_with_states = 4 * full_batch_bytes;

}  // namespace

bool Sealer::is_awaited() const {
  return engine_.frontiers().has_awaited_news() || engine_.results() != sealed_results_ ||
         gate_.has_actions() ||
         (subscriptions_.any() && engine_.subscribed_messages() != sealed_subscribed_) || parts_.state.stop;
}

Cycle::Demand Sealer::demand(Duration now) const {
  order::LatestStarts starts = engine_.latest_starts();
  for (Time* start : {&starts.of_all, &starts.of_exports}) {
    if (*start != forever) *start = later_by(*start - engine_.now(), now);
  }
  return {starts, gate_.uncommitted_entries(), gate_.has_actions(),
          gate_.waiting_since() < engine_.now() - parts_.spec.hop};
}

Duration Sealer::awaited_due_at(Duration now) const {
  // The rest of that parcel's steps would have to log their payloads again.
  if (now < pacer_.busy_until() && engine_.last_step_shared_payload() && !gate_.has_actions())
    return pacer_.busy_until();
  return cycle_.seal_at(demand(now));
}

Duration Sealer::due_at(Duration now) const {
  const std::size_t size = gate_.batch().size();
  const bool saves = engine_.states().has_unsaved();
  if (saves && (!engine_.has_room() || size >= full_batch_bytes_with_states)) return Duration::min();
  const Duration saving_allows = saves ? next_save_at_ : Duration::min();
  if (size == 0 || size >= full_batch_bytes) return saving_allows;
  const Duration due = is_awaited() ? awaited_due_at(now) : cycle_.sealed_at() + unawaited_spacing;
  return std::max({due, saving_allows, cycle_.sealed_at() + parts_.spec.commit_spacing});
}

bool Sealer::save_states() {
  if (!engine_.states().has_unsaved()) return true;
  Clock& clock = parts_.copy.clock.source();
  const Duration began = clock.busy();
  parts_.long_work.save([&] { dropped_ = engine_.states().save_all(); });
  next_save_at_ = clock.monotonic() + work_per_save * (clock.busy() - began);
  if (!dropped_) return true;
  for (const history::Quarantine& quarantine : gate_.drop_open_batch()) parts_.note(quarantine);
  return false;
}

std::size_t Sealer::seal(Duration now) {
  if (const std::size_t size = gate_.batch().size(); size > 0 && size < full_batch_bytes && is_awaited())
    cycle_.charge(demand(now), now);
  std::size_t bytes = 0;
  parts_.long_work.handle_entry(gate_.batch().size(),
                                [&] { bytes = gate_.seal(engine_.take_news(), engine_.now()); });
  if (bytes > 0) cycle_.sealed(now);
  sealed_subscribed_ = engine_.subscribed_messages();
  sealed_results_ = engine_.results();
  // A stop that has moved counts too, or an idle shard would look drained before that is committed.
  if (!has_sealed_all_work()) last_active_ = gate_.sealed();
  sealed_activity_ = engine_.activity();
  sealed_stop_ = parts_.state.stop;
  parts_.copy.counters.logged_bytes += bytes;
  parts_.copy.counters.batches += bytes > 0 ? 1 : 0;
  return bytes;
}

}  // namespace tw::shard
