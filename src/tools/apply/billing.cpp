#include "apply/billing.hpp"

#include <fmt/core.h>

#include "order/binding.hpp"

namespace tw::apply {
namespace {

std::vector<FederateId> complete_in(const change::Atlas& atlas) {
  std::vector<FederateId> complete;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (atlas.federate(id).complete) complete.push_back(id);
  }
  return complete;
}

/// The `complete` federates and all after them, but for what only the `barred` lead to.
std::vector<bool> reach_from_complete(const change::Atlas& atlas, const std::vector<bool>& barred) {
  std::vector<bool> reached(atlas.size());
  for (std::vector<FederateId> pending = complete_in(atlas); !pending.empty();) {
    const FederateId id = pending.back();
    pending.pop_back();
    if (reached[id] || barred[id]) continue;
    reached[id] = true;
    pending.insert(pending.end(), atlas.receivers(id).begin(), atlas.receivers(id).end());
  }
  return reached;
}

bool may_time_out(const FederateSpec& spec) {
  return std::ranges::any_of(spec.inputs, [&](const InputSpec& input) {
    return spec.maxwait.least != forever || input.absent_after != forever;
  });
}

/// A common tag could hold such a federate up, and billing that is behind is tardy there in any case.
bool goes_on_without(const change::Atlas& atlas, FederateId id, const std::vector<bool>& stages) {
  const auto is_stage = [&](const audit::Source& source) { return stages[source.sender]; };
  return may_time_out(atlas.federate(id)) &&
         (!atlas.federate(id).timers.empty() || !atlas.type(id).actions.empty() ||
          !std::ranges::all_of(atlas.sources(id), is_stage));
}

/// The `complete` federates, the later stages, and their sinks.
std::vector<bool> find_stages(const change::Atlas& atlas) {
  std::vector<bool> barred(atlas.size());
  for (;;) {
    std::vector<bool> stages = reach_from_complete(atlas, barred);
    bool is_final = true;
    for (FederateId id = 0; id < atlas.size(); ++id) {
      if (!stages[id] || atlas.type(id).kind != abi::Kind::federate || !goes_on_without(atlas, id, stages))
        continue;
      barred[id] = true;
      is_final = false;
    }
    if (is_final) return stages;
  }
}

/// Marks what feeds the `marked` federates, however indirectly, as far as any that `ends_there`.
void mark_feeders(const change::Atlas& atlas, std::vector<bool>& marked, auto ends_there) {
  std::vector<FederateId> pending;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (marked[id] && atlas.type(id).kind == abi::Kind::federate) pending.push_back(id);
  }
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    for (const audit::Source& source : atlas.sources(id)) {
      if (marked[source.sender] || ends_there(atlas.federate(source.sender))) continue;
      marked[source.sender] = true;
      pending.push_back(source.sender);
    }
  }
}

std::vector<bool> billing_in(const change::Atlas& atlas) {
  std::vector<bool> billing = find_stages(atlas);
  mark_feeders(atlas, billing, may_time_out);
  for (FederateId id = 0; id < atlas.size(); ++id)
    billing[id] = billing[id] && order::has_schedule(atlas.shard(id), atlas.federate(id));
  return billing;
}

}  // namespace

std::vector<bool> find_billing(const Plan& plan) { return billing_in(change::Atlas{plan}); }

std::optional<std::string> find_split(const Plan& plan, const std::vector<FederateId>& altered) {
  const change::Atlas atlas{plan};
  const std::vector<bool> billing = billing_in(atlas);
  std::vector<FederateId> stages;
  std::ranges::copy_if(altered, std::back_inserter(stages), [&](FederateId id) { return billing[id]; });
  std::vector<bool> before(atlas.size());
  for (const FederateId id : stages) before[id] = true;
  mark_feeders(atlas, before, [](const FederateSpec&) { return false; });

  // A guard that only shares a sensor with billing reads no bill.
  const std::vector<bool> reads_bills = atlas.descendants(complete_in(atlas));
  const std::vector<bool> reached = atlas.descendants(std::move(stages));
  std::vector<FederateId> with_new_bills;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (reached[id] && reads_bills[id] && billing[id]) with_new_bills.push_back(id);
  }
  const std::vector<bool> after = atlas.descendants(std::move(with_new_bills));

  for (const FederateId id : altered) {
    if (billing[id] || !(before[id] || after[id])) continue;
    return fmt::format(
        "this alters both billing and {}, which {} it and {}. A charge that moves between them would be made "
        "twice or never. Ship the two apart, from separate modules, or give --stop",
        atlas.federate(id).name, before[id] ? "feeds" : "comes after",
        order::has_schedule(atlas.shard(id), atlas.federate(id))
            ? "need not keep to its tags"
            : "gets new code only when its node restarts");
  }
  return std::nullopt;
}

}  // namespace tw::apply
