#include "health/schedule.hpp"

#include "base/units.hpp"

namespace tw::health {

Duration period_of(const FederateSpec& federate) {
  Duration shortest = shortest_period(federate.timers);
  if (shortest > Duration{}) return shortest;
  for (const InputSpec& input : federate.inputs) shortest = shorter_period(shortest, input.rhythm.period);
  return shortest;
}

std::map<std::uint32_t, double> scheduled_per_second(const Legend& legend, const ShardSpec& shard) {
  std::map<std::uint32_t, double> rates;
  for (const FederateSpec& federate : shard.federates) {
    if (federate.budget == none) continue;
    Duration period = period_of(federate);
    if (period == Duration{}) period = legend.ancestry_of(legend.class_of(shard, federate)).period;
    rates[federate.budget] += period > Duration{} ? 1 / in_seconds(period) : 0;
  }
  return rates;
}

}  // namespace tw::health
