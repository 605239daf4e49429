#include "report/paths.hpp"

#include <set>

#include "model/triggers.hpp"

namespace tw::report {

std::vector<Lead> leads_to(const audit::Graph& graph, std::span<const FederateId> members) {
  constexpr abi::Mask all = ~abi::Mask{0};
  std::vector<Lead> leads;
  for (const FederateId id : members) leads.push_back({id, all, graph.federate(id).timers.empty() ? all : 0});
  std::set<std::pair<FederateId, std::uint16_t>> followed;
  for (std::size_t next = 0; next < leads.size(); ++next) {
    const Lead lead = leads[next];
    for (const audit::Source& source : graph.sources(lead.federate)) {
      if ((lead.inputs & abi::bit(source.port)) == 0) continue;
      if (!followed.emplace(source.sender, source.output).second) continue;
      const OutputTriggers triggers = output_triggers(graph.type(source.sender))[source.output];
      const abi::Mask inputs = triggers.direct.inputs | (triggers.deferred.inputs & ~triggers.tardy_inputs);
      leads.push_back({source.sender, triggers.timers(), triggers.direct.timers == 0 ? inputs : 0,
                       later_by(lead.delay, source.delay.after)});
    }
  }
  return leads;
}

Paths::Paths(const Plan& plan, const audit::Graph& graph) : federates(graph.size()) {
  for (const ShardSpec& shard : plan.shards) channels.emplace_back(shard.own_channels());
  std::vector<FederateId> members;
  for (const Budget& budget : plan.budgets)
    members.insert(members.end(), budget.federates.begin(), budget.federates.end());
  for (const Lead& lead : leads_to(graph, members)) {
    federates[lead.federate] = true;
    for (const audit::Source& source : graph.sources(lead.federate)) {
      if ((lead.inputs & abi::bit(source.port)) != 0)
        channels[graph.shard(source.sender).id][source.channel] = true;
    }
  }
}

}  // namespace tw::report
