#include "shard/lead/tick_pacer.hpp"

#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Any more would flood the disks and workers of its other copies.
constexpr std::size_t usual_uncommitted_bytes = std::size_t{2} << 20U;
/// If that would be less than twice the speed of the clock. Entries are still in the log's cache when they
/// are committed, so sinks, links and incident keepers need not read them back from a disk that is busy.
constexpr std::size_t most_uncommitted_bytes = std::size_t{6} << 20U;
constexpr std::size_t most_queued_bytes = std::size_t{2} << 20U;
/// A federate that is no further than this behind the ticks is keeping up with them.
constexpr Duration usual_lead = 100ms;
constexpr Duration between_looks = 2ms;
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

bool TickPacer::has_deep_queues() const {
  const Time stale = parts_.engine.horizon() - usual_lead;
  std::size_t bytes = 0;
  for (const order::Member& member : parts_.state.members) {
    if (member.maxwait != forever && !member.quarantined && member.next_event().time < stale)
      bytes += order::backlog_bytes(member);
    if (bytes >= most_queued_bytes) return true;
  }
  return false;
}

bool TickPacer::buries_readers() {
  // Only a lease makes a federate with a maxwait wait for long. Holding back cannot bring a dead sender.
  const Time now = parts_.engine.now();
  if (parts_.tables.lease.bound == Time::min() ||
      (now > behind_->since + longest_hold && !links_.hears_all()))
    return false;
  if (now >= next_look_) {
    next_look_ = now + between_looks;
    deep_queues_ = has_deep_queues();
  }
  return deep_queues_;
}

void TickPacer::hold_if_buried() {
  if (!behind_) return;
  order::Engine& engine = parts_.engine;
  behind_->least_horizon = std::clamp(least_horizon(), engine.horizon() - std::min(behind_->by, longest_hold),
                                      engine.horizon() + usual_lead);
  behind_->reviewed = engine.now();
  held_ = buries_readers();
  engine.hold_ticks_after(held_ ? behind_->least_horizon : forever);
}

void TickPacer::review(bool has_work) {
  order::Engine& engine = parts_.engine;
  if ((!has_work && !held_) || !engine.is_far_behind()) {
    behind_.reset();
    held_ = false;
    engine.hold_ticks_after(forever);
  } else if (!behind_) {
    behind_ = {.since = engine.now(),
               .by = engine.now() - std::max(engine.horizon(), Time{}),
               .least_horizon = engine.horizon() - longest_hold,
               .reviewed = engine.now()};
  }
}

}  // namespace tw::shard
