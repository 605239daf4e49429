#include "model/stop_plan.hpp"

namespace tw {
namespace {

/// For each federate, by id.
std::vector<std::vector<FederateId>> find_senders(const Plan& plan) {
  std::vector<std::vector<FederateId>> senders(plan.placements.size());
  for (const ShardSpec& shard : plan.shards) {
    std::vector<FederateId> writers(shard.all_channels());
    for (const FederateSpec& federate : shard.federates) {
      for (const OutputSpec& output : federate.outputs)
        std::fill_n(writers.begin() + output.first_channel, output.width, federate.id);
    }
    for (const InboundLinkSpec& link : shard.inbound)
      std::ranges::transform(link.imports, writers.begin() + link.first_channel, &ImportSpec::sender);
    for (const FederateSpec& federate : shard.federates) {
      for (const InputSpec& input : federate.inputs) senders[federate.id].push_back(writers[input.channel]);
    }
  }
  return senders;
}

std::vector<FederateId> find_feeders(const Plan& plan) {
  const auto spec_of = [&](FederateId id) -> const FederateSpec& {
    return plan.shards[plan.placements[id].shard].federates[plan.placements[id].federate];
  };
  const std::vector<std::vector<FederateId>> senders = find_senders(plan);
  std::vector<bool> seen(senders.size());
  std::vector<FederateId> found;
  const auto reach = [&](FederateId id) {
    if (!seen[id]) found.push_back(id);
    seen[id] = true;
  };
  for (FederateId id = 0; id < senders.size(); ++id) {
    if (spec_of(id).complete) reach(id);
  }
  for (std::size_t explored = 0; explored < found.size();)
    std::ranges::for_each(senders[found[explored++]], reach);
  std::erase_if(found, [&](FederateId id) { return spec_of(id).timers.empty(); });
  std::ranges::sort(found);
  return found;
}

}  // namespace

StopPlan plan_stops(const Plan& plan) {
  if (plan.shards.empty()) return {};
  const ShardId decider = decider_among(plan.shards);
  return {decider, plan.shards[decider].copies, find_feeders(plan)};
}

}  // namespace tw
