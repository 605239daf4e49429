// After an outage, work for a deadline owes no past: its commands would all be stale, and would only keep the
// fresh ones waiting. But any tick that something keeps a record of must be made.

#include <set>

#include "config/draft.hpp"

namespace tw::config {
namespace {

/// Marks all that feed the marked federates.
std::vector<bool> with_ancestors(std::vector<bool> marks,
                                 const std::vector<std::vector<FederateId>>& senders) {
  std::vector<FederateId> pending;
  for (FederateId id = 0; id < marks.size(); ++id) {
    if (marks[id]) pending.push_back(id);
  }
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    for (const FederateId sender : senders[id]) {
      if (marks[sender]) continue;
      marks[sender] = true;
      pending.push_back(sender);
    }
  }
  return marks;
}

using TimerName = std::pair<std::string_view, std::string_view>;  // With its federate's.

std::set<TimerName> timers_that_catch_up(const Plan& plan) {
  std::set<TimerName> names;
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) {
      for (std::size_t timer = 0; timer < federate.timers.size(); ++timer) {
        if (!federate.timers[timer].skips)
          names.emplace(federate.name, shard.types[federate.type].timers[timer].name);
      }
    }
  }
  return names;
}

}  // namespace

void choose_skipping(Draft& draft) {
  std::vector<FederateDecl>& federates = draft.federation.federates;
  std::vector<std::vector<FederateId>> senders(federates.size());
  for (const Connection& wire : draft.federation.connections) senders[wire.to].push_back(wire.from);
  std::vector<bool> commands(federates.size());
  std::vector<bool> records(federates.size());
  for (FederateId id = 0; id < federates.size(); ++id) {
    const bool is_sink = draft.federation.types[federates[id].type].kind == abi::Kind::sink;
    commands[id] = is_sink && federates[id].deadline != forever;
    records[id] = federates[id].complete || (is_sink && !commands[id] && !federates[id].allowance.gaps);
  }
  for (const Subscriber& subscriber : draft.federation.subscribers) {
    if (!subscriber.allowance.gaps) records[subscriber.from] = true;
  }
  commands = with_ancestors(std::move(commands), senders);
  records = with_ancestors(std::move(records), senders);
  // A federation that runs already goes on as it was.
  const std::set<TimerName> kept =
      draft.stored != nullptr ? timers_that_catch_up(*draft.stored) : std::set<TimerName>{};
  for (const Bank& bank : draft.banks) {
    const std::vector<abi::TimerInfo>& timers = draft.type_of(bank).timers;
    for (std::size_t timer = 0; timer < timers.size(); ++timer) {
      const std::string& name = timers[timer].name;
      if (bank.section.child("timers").child(name).has("skip")) continue;
      for (FederateId id = bank.first; id < bank.first + bank.rows.count; ++id) {
        TimerSpec& spec = federates[id].timers[timer];
        spec.skips = commands[id] && !records[id] && spec.period > Duration{} &&
                     !kept.contains({federates[id].name, name});
      }
    }
  }
}

}  // namespace tw::config
