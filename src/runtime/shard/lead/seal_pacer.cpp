#include "shard/lead/seal_pacer.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// For each batch that still waits, the next stays open a little longer.
constexpr Duration spacing_per_uncommitted = 250us;
constexpr Index most_spacings = 4;
constexpr Duration longest_crowded_spacing = 1ms;
// So that short slices of work do not make as many batches.
constexpr Duration busy_spacing = 500us;
// A batch that nobody waits for, such as arrivals that complete no tag, stays open for more.
// This is off the usual 10 ms grid, or it would often be sealed just ahead of an urgent one.
constexpr Duration unawaited_spacing = 25ms;
// A state takes as long to save after one step as after thousands, so saving gets a quarter of the time at
// most.
constexpr int work_per_save = 3;
constexpr std::size_t full_batch_bytes_with_states = 4 * full_batch_bytes;

}  // namespace

bool SealPacer::has_news_for_subscribers() const {
  return subscriptions_.any() && engine_.subscribed_messages() != sealed_subscribed_;
}

bool SealPacer::is_awaited() const {
  return engine_.frontiers().has_news() || engine_.results() != sealed_results_ ||
         parts_.gate.has_actions() || has_news_for_subscribers() || parts_.state.stop;
}

Duration SealPacer::next_seal_at(bool has_work) const {
  if (!engine_.states().has_unsaved()) return spaced_seal_at(has_work);
  if (!engine_.has_room() || parts_.gate.batch().size() >= full_batch_bytes_with_states)
    return Duration::min();
  return std::max(spaced_seal_at(has_work), next_save_at_);
}

void SealPacer::saved_states(Duration took, Duration now) { next_save_at_ = now + work_per_save * took; }

Duration SealPacer::spaced_seal_at(bool has_work) const {
  const ShardSpec& spec = parts_.spec;
  const CommitGate& gate = parts_.gate;
  const std::size_t waiting = gate.batch().size();
  if (waiting == 0 || waiting >= full_batch_bytes) return Duration::min();
  if (!is_awaited()) return sealed_at_ + std::max(spec.commit_spacing, unawaited_spacing);
  // The next federate's maxwait is running out.
  if (engine_.close_calls() != sealed_close_calls_ && engine_.frontiers().has_news())
    return sealed_at_ + std::max(spec.commit_spacing, spacing_per_uncommitted);
  // Where tags are not aligned, each would otherwise have a batch and its packets to itself.
  if (const Duration crowded = std::min(spec.hop / 4, longest_crowded_spacing);
      !has_work && !gate.has_actions() && engine_.next_event() < sealed_time_ + crowded)
    return sealed_at_ + std::max(spec.commit_spacing, crowded);
  const auto ahead = static_cast<int>(std::min(gate.sealed() - gate.released(), most_spacings));
  return sealed_at_ +
         std::max({spec.commit_spacing, has_work ? busy_spacing : 0us, ahead * spacing_per_uncommitted});
}

void SealPacer::sealed(std::size_t bytes, Duration now) {
  sealed_subscribed_ = engine_.subscribed_messages();
  sealed_results_ = engine_.results();
  sealed_close_calls_ = engine_.close_calls();
  if (bytes == 0) return;
  sealed_at_ = now;
  sealed_time_ = engine_.now();
}

}  // namespace tw::shard
