#include "order/surges.hpp"

#include "order/calm_pace.hpp"

namespace tw::order {
namespace {

using namespace std::chrono_literals;

/// How far back its pace counts.
constexpr Duration pace_memory = 10ms;
/// The shard is overloaded once it has lost this much with no outage.
constexpr Duration lost_ground = 10ms;
/// Of tags.
constexpr Duration surge_portion = 1ms;

}  // namespace

void Surges::count_step(std::uint32_t federate, Time tag, std::size_t written_bytes) {
  Time& paid_until = paid_until_[federate];
  paid_until =
      std::clamp(paid_until, tag - pace_memory, tag + pace_memory) + calm_spacing_of(written_bytes) / 3;
}

bool Surges::is_overloaded(Time tag, Time horizon, Time now) {
  if (now - horizon > lost_ground) return now - horizon > later_by(least_late_, lost_ground);
  // After a takeover, the ticks may be punctual beside a surge that keeps the thread from resting.
  if (tag >= horizon - lost_ground) return false;
  behind_since_ = std::min(behind_since_, now);
  return now - behind_since_ > lost_ground;
}

bool Surges::holds_back(std::uint32_t federate, Time tag, Time horizon, Time now) {
  if (!held_[federate]) {
    if (paid_until_[federate] <= tag) return false;
    holding_ = holding_ || is_overloaded(tag, horizon, now);
    if (!holding_) return false;
    held_[federate] = true;
  }
  if (tag <= let_through_) return false;
  wakes_.set(federate, tag);
  return true;
}

void Surges::let_some_through(Time horizon) {
  if (agenda_.intersects(held_)) return;
  holding_ = wakes_.next() <= horizon;
  if (!holding_) held_.reset();
  let_through_ = holding_ ? wakes_.next() + surge_portion : Time::min();
  wakes_.ring_until(let_through_, [this](std::uint32_t federate) { agenda_[federate] = true; });
}

}  // namespace tw::order
