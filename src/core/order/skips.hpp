#pragma once

#include "order/recorder.hpp"
#include "order/state.hpp"

namespace tw::order {

/// Leaves out the ticks that timers missed in an outage, where the plan allows it. An earlier leader may have
/// let out the ticks before its lease's end, so a timer runs those first.
class Skips {
 public:
  Skips(State& state, Recorder& recorder);

  void bind(Time bound) { bound_ = bound; }
  /// The shard could not run for that long, until now. Returns false if no timer is concerned. Otherwise
  /// every federate that `awaits` must be visited.
  /// A late first start is no outage, so until the shard `has_run` only timers with `skip = true` skip.
  bool note_outage(Duration outage, bool has_run);
  [[nodiscard]] bool awaits(std::uint32_t federate) const { return missed_[federate] != 0; }
  /// Call before looking at the federate's next event.
  void visit(std::uint32_t federate) {
    if (awaits(federate)) [[unlikely]]
      skip(federate);
  }
  /// The horizon holds that federate's next event, which was to start then.
  void note_held(std::uint32_t federate, Time start);
  /// Later ticks are about to be skipped, so to run them would only slow the work before the bound.
  [[nodiscard]] Time last_useful_tick();

 private:
  [[nodiscard]] bool others_are_short_of_bound();
  void skip(std::uint32_t federate);

  State& state_;
  Recorder& recorder_;
  Time bound_ = Time::min();
  std::size_t past_bound_ = 0;  // The federates before this one have run all their tags before it.
  Time outage_ended_{};
  Time needed_through_ = Time::min();    // By events that have a maxwait, and will not be skipped.
  std::vector<std::uint32_t> skippers_;  // The federates with such a timer.
  Duration least_outage_ = forever;      // No shorter one concerns any of them.
  std::vector<abi::Mask> missed_;        // By federate: the timers that have yet to skip.
  std::vector<bool> left_to_skip_;       // By federate: it has a maxwait, and was held with only such ticks.
};

}  // namespace tw::order
