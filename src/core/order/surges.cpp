#include "order/surges.hpp"

namespace tw::order {
namespace {

using namespace std::chrono_literals;

/// A source surges if its steps are closer than this, which is twice the pace that the planner assumes.
constexpr Duration calm_spacing = 5ms;
/// So many bytes count as one more step.
constexpr std::size_t bytes_of_a_step = 1024;
/// How far back its pace counts.
constexpr Duration pace_memory = 10ms;
/// The shard is overloaded once it has lost this much with no outage.
constexpr Duration lost_ground = 10ms;
/// Of tags.
constexpr Duration surge_portion = 1ms;

}  // namespace

void Surges::count_step(std::uint32_t federate, Time tag, std::size_t written_bytes) {
  const auto steps = static_cast<Duration::rep>(1 + written_bytes / bytes_of_a_step);
  Time& paid_until = paid_until_[federate];
  paid_until = std::clamp(paid_until, tag - pace_memory, tag + pace_memory) + steps * calm_spacing;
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
