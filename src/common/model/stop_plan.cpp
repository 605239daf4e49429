#include "model/stop_plan.hpp"

namespace tw {

bool makes_every_tick(const ShardSpec& shard) {
  return std::ranges::any_of(shard.federates, [](const FederateSpec& federate) {
    return !std::ranges::all_of(federate.timers, &TimerSpec::skips);
  });
}

StopPlan plan_stops(const Plan& plan) {
  if (plan.shards.empty()) return {};
  const ShardId decider = decider_among(plan.shards);
  return {decider, plan.shards[decider].copies};
}

}  // namespace tw
