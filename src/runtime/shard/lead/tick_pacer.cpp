#include "shard/lead/tick_pacer.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Any more would flood the disks and workers of its other copies.
constexpr std::size_t usual_uncommitted_bytes = std::size_t{2} << 20U;
/// If that would be less than twice the speed of the clock. Entries are still in the log's cache when they
/// are committed, so sinks, links and incident keepers need not read them back from a disk that is busy.
constexpr std::size_t most_uncommitted_bytes = std::size_t{6} << 20U;
/// For each millisecond of a hop.
constexpr std::size_t uncommitted_surge_bytes = std::size_t{256} << 10U;
/// How far the least speed may get ahead of the ticks.
constexpr Duration usual_lead = 100ms;
/// About the longest that ticks stand still. After that they go an eighth faster than the clock.
constexpr Duration longest_hold = 2s;

}  // namespace

Time TickPacer::least_horizon() const {
  const Duration passed = parts_.engine.now() - behind_->reviewed;
  return behind_->least_horizon + passed + passed / 8;
}

bool TickPacer::commits_keep_up() const {
  const order::Engine& engine = parts_.engine;
  const std::size_t uncommitted = parts_.gate.uncommitted_bytes();
  if (uncommitted < usual_uncommitted_bytes) return true;
  const Time at_double_speed = behind_->since - behind_->by + 2 * (engine.now() - behind_->since);
  return engine.horizon() < (uncommitted < most_uncommitted_bytes ? at_double_speed : least_horizon());
}

bool TickPacer::has_room_for_surge() const {
  const auto hop_ms = static_cast<std::size_t>(std::max<Duration>(parts_.spec.hop, 1ms) / 1ms);
  return parts_.gate.uncommitted_bytes() < hop_ms * uncommitted_surge_bytes;
}

void TickPacer::begin_slice() {
  if (!behind_) return;
  const order::Engine& engine = parts_.engine;
  behind_->least_horizon = std::clamp(least_horizon(), engine.horizon() - std::min(behind_->by, longest_hold),
                                      engine.horizon() + usual_lead);
  behind_->reviewed = engine.now();
}

void TickPacer::end_slice(bool has_work) {
  const order::Engine& engine = parts_.engine;
  if (!has_work || !engine.is_far_behind()) {
    behind_.reset();
  } else if (!behind_) {
    behind_ = {.since = engine.now(),
               .by = engine.now() - std::max(engine.horizon(), Time{}),
               .least_horizon = engine.horizon() - longest_hold,
               .reviewed = engine.now()};
  }
}

}  // namespace tw::shard
