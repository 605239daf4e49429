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

const FederateSpec& spec_of(const Plan& plan, FederateId id) {
  return plan.shards[plan.placements[id].shard].federates[plan.placements[id].federate];
}

/// Marks the federates that `counts`, and all that are upstream of them.
std::vector<bool> find_upstream(const Plan& plan, const std::vector<std::vector<FederateId>>& senders,
                                bool (*counts)(const FederateSpec&)) {
  std::vector<bool> seen(senders.size());
  std::vector<FederateId> found;
  const auto reach = [&](FederateId id) {
    if (!seen[id]) found.push_back(id);
    seen[id] = true;
  };
  for (FederateId id = 0; id < senders.size(); ++id) {
    if (counts(spec_of(plan, id))) reach(id);
  }
  for (std::size_t explored = 0; explored < found.size();)
    std::ranges::for_each(senders[found[explored++]], reach);
  return seen;
}

bool has_deadline(const FederateSpec& federate) {
  return federate.maxwait.least != forever || federate.maxwait.initial != forever ||
         federate.deadline != forever || federate.budget != none ||
         std::ranges::any_of(federate.inputs,
                             [](const InputSpec& input) { return input.absent_after != forever; });
}

std::vector<FederateId> find_feeders(const Plan& plan, const ShardSpec& decider) {
  const std::vector<std::vector<FederateId>> senders = find_senders(plan);
  const std::vector<bool> completes =
      find_upstream(plan, senders, [](const FederateSpec& federate) { return federate.complete; });
  const std::vector<bool> hurried = find_upstream(plan, senders, has_deadline);
  // With fewer copies, one lost node could hold every timer for good.
  const bool decider_lasts = decider.copies.size() > 2;
  std::vector<FederateId> found;
  for (FederateId id = 0; id < senders.size(); ++id) {
    const std::vector<TimerSpec>& timers = spec_of(plan, id).timers;
    const bool can_wait = decider_lasts && !hurried[id] && !std::ranges::all_of(timers, &TimerSpec::skips);
    if (!timers.empty() && (completes[id] || can_wait)) found.push_back(id);
  }
  return found;
}

}  // namespace

StopPlan plan_stops(const Plan& plan) {
  if (plan.shards.empty()) return {};
  const ShardId decider = decider_among(plan.shards);
  return {decider, plan.shards[decider].copies, find_feeders(plan, plan.shards[decider])};
}

}  // namespace tw
