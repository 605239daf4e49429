#include "shard/lead/sealer.hpp"

namespace tw::shard {

bool Sealer::save_states() {
  if (!engine_.states().has_unsaved()) return true;
  Clock& clock = parts_.copy.clock.source();
  const Duration began = clock.busy();
  parts_.long_work.save([&] { dropped_ = engine_.states().save_all(); });
  pacer_.saved_states(clock.busy() - began, clock.monotonic());
  if (!dropped_) return true;
  for (const history::Quarantine& quarantine : gate_.drop_open_batch()) parts_.note(quarantine);
  return false;
}

std::size_t Sealer::seal(Duration now) {
  std::size_t bytes = 0;
  parts_.long_work.handle_entry(gate_.batch().size(),
                                [&] { bytes = gate_.seal(engine_.frontiers().take_news(), engine_.now()); });
  pacer_.sealed(bytes, now);
  // A stop that has moved counts too, or an idle shard would look drained before that is committed.
  if (!has_sealed_all_work()) last_active_ = gate_.sealed();
  sealed_activity_ = engine_.activity();
  sealed_stop_ = parts_.state.stop;
  parts_.copy.counters.logged_bytes += bytes;
  parts_.copy.counters.batches += bytes > 0 ? 1 : 0;
  return bytes;
}

}  // namespace tw::shard
