#include "containment/child_watch.hpp"

#include "containment/thread_stat.hpp"
#include "containment/verdict.hpp"

namespace tw::containment {

bool ChildWatch::look(Duration tick, Duration time_limit, const MemoryGauge& memory) {
  const std::uint64_t request = calls_->request;
  if (request == 0) return calls_->is_inside;
  const ThreadStat child = ThreadStat::of_process(ChildCalls::child_of(request));
  const Duration cpu_time = child.cpu_time();
  const Duration used = std::clamp(cpu_time - std::exchange(cpu_time_, cpu_time), Duration{}, tick);
  ++looks_;
  const Appetite::Reading held{child.resident_bytes(), looks_, looks_};  // All that it gains is the call's.
  if (std::exchange(request_, request) != request) {
    running_ = blocked_ = suspended_ = {};
    appetite_ = Appetite{held};
    return true;
  }
  running_ += used;
  if (child.is_asleep()) blocked_ += tick - used;
  if (child.is_suspended()) suspended_ += tick;
  appetite_.note(held);
  if (appetite_.is_growing() && appetite_.runs_away_with(memory.room_for_child(held.held))) {
    calls_->end(request, describe(Offence::hoarded));
  } else if (running_ + blocked_ > time_limit) {
    calls_->end(request, describe(blocked_ > running_ ? Offence::blocked : Offence::spun));
  } else if (suspended_ > time_limit) {
    calls_->end(request, ChildCalls::suspended);
  }
  return true;
}

}  // namespace tw::containment
