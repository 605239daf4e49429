#include "report/paths.hpp"

#include <algorithm>
#include <set>

#include "model/triggers.hpp"

namespace tw::report {
namespace {

/// Whether the grid of `ticks`, once delayed, is part of that of `timer`.
bool falls_on(const TimerSpec& ticks, Duration delay, const TimerSpec& timer) {
  const Duration apart = later_by(ticks.offset, delay) - timer.offset;
  if (timer.period == Duration{}) return apart == Duration{} && ticks.period == Duration{};
  return apart % timer.period == Duration{} && ticks.period % timer.period == Duration{};
}

}  // namespace

bool ticks_at(const FederateSpec& federate, Time time) {
  return std::ranges::any_of(federate.timers, [&](const TimerSpec& timer) {
    return falls_on({time, {}}, {}, timer);
  });
}

bool is_held(const audit::Graph& graph, FederateId receiver, const audit::Source& source) {
  const std::vector<TimerSpec>& own = graph.federate(receiver).timers;
  if (own.empty()) return graph.sources(receiver).size() > 1 || !graph.type(receiver).actions.empty();
  const OutputTriggers triggers = output_triggers(graph.type(source.sender))[source.output];
  if (triggers.direct.timers == 0 || triggers.inputs() != 0 || triggers.actions() != 0) return true;
  const std::vector<TimerSpec>& senders = graph.federate(source.sender).timers;
  for (std::size_t place = 0; place < senders.size(); ++place) {
    const auto covers = [&](const TimerSpec& timer) {
      return falls_on(senders[place], source.delay.after, timer);
    };
    if ((triggers.direct.timers & abi::bit(place)) != 0 && std::ranges::none_of(own, covers)) return true;
  }
  return false;
}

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

Paths::Paths(const Plan& plan, const audit::Graph& graph)
    : federates(graph.size()), every_step(graph.size()), holders(graph.size()) {
  for (const ShardSpec& shard : plan.shards) channels.emplace_back(shard.own_channels());
  std::vector<FederateId> members;
  for (const Budget& budget : plan.budgets)
    members.insert(members.end(), budget.federates.begin(), budget.federates.end());
  for (const FederateId id : members) {
    every_step[id] = true;
    for (const OutputSpec& output : graph.federate(id).outputs)
      std::fill_n(channels[graph.shard(id).id].begin() + output.first_channel, output.width, true);
  }
  for (const Lead& lead : leads_to(graph, members)) {
    federates[lead.federate] = true;
    if (lead.inputs != 0) every_step[lead.federate] = true;
    for (const audit::Source& source : graph.sources(lead.federate)) {
      if ((lead.inputs & abi::bit(source.port)) != 0)
        channels[graph.shard(source.sender).id][source.channel] = true;
    }
  }
  owing = channels;

  std::vector<bool> visited(graph.size());
  for (std::vector<FederateId> open = std::move(members); !open.empty();) {
    const FederateId id = open.back();
    open.pop_back();
    if (visited[id]) continue;
    visited[id] = true;
    for (const audit::Source& source : graph.sources(id)) {
      open.push_back(source.sender);
      if (!is_held(graph, id, source)) continue;
      holders[id] = true;
      channels[graph.shard(source.sender).id][source.channel] = true;
    }
  }
}

}  // namespace tw::report
