#include "health/schedule.hpp"

#include "base/units.hpp"

namespace tw::health {

Duration period_of(const FederateSpec& federate) {
  Duration shortest = forever;
  const auto take = [&](Duration period) {
    if (period > Duration{}) shortest = std::min(shortest, period);
  };
  for (const TimerSpec& timer : federate.timers) take(timer.period);
  if (shortest != forever) return shortest;
  for (const InputSpec& input : federate.inputs) take(input.rhythm.period);
  return shortest == forever ? Duration{} : shortest;
}

std::map<std::uint32_t, double> scheduled_per_second(const ShardSpec& shard) {
  std::map<std::uint32_t, double> rates;
  for (const FederateSpec& federate : shard.federates) {
    if (federate.budget == none) continue;
    const Duration period = period_of(federate);
    rates[federate.budget] += period > Duration{} ? 1 / in_seconds(period) : 0;
  }
  return rates;
}

}  // namespace tw::health
