#include "plan/skips.hpp"

#include "plan/ancestors.hpp"
#include "plan/lanes.hpp"

namespace tw::plan {
namespace {

/// By FederateId: whether it is complete, or an ancestor of one that is.
std::vector<bool> find_complete_paths(const Topology& topology) {
  std::vector<FederateId> complete;
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (topology.federate(id).complete) complete.push_back(id);
  }
  return with_ancestors(topology, std::move(complete));
}

}  // namespace

void mark_urgent_timers(const Topology& topology, Plan& plan) {
  const std::vector<bool> feeds_deadline = find_deadline_paths(topology);
  const std::vector<bool> feeds_complete = find_complete_paths(topology);
  for (ShardSpec& shard : plan.shards) {
    for (FederateSpec& federate : shard.federates) {
      abi::Mask periodic = 0;
      for (std::size_t timer = 0; timer < federate.timers.size(); ++timer) {
        if (federate.timers[timer].period > Duration{}) periodic |= abi::bit(timer);
      }
      const bool urgent = feeds_deadline[federate.id] && !feeds_complete[federate.id];
      federate.urgent_timers = urgent ? periodic & ~topology.federate(federate.id).timers_told : 0;
    }
  }
}

}  // namespace tw::plan
