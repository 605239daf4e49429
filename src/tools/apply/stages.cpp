#include "apply/stages.hpp"

#include "model/complete_readers.hpp"

namespace tw::apply {
namespace {

/// The `complete` federates and all after them, but for what only the `barred` lead to.
std::vector<bool> reach_from_complete(const change::Atlas& atlas, const std::vector<bool>& barred) {
  std::vector<bool> reached(atlas.size());
  std::vector<FederateId> pending;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (atlas.federate(id).complete) pending.push_back(id);
  }
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    if (reached[id] || barred[id]) continue;
    reached[id] = true;
    pending.insert(pending.end(), atlas.receivers(id).begin(), atlas.receivers(id).end());
  }
  return reached;
}

/// A common tag could hold such a federate up, and billing that is behind is tardy there in any case.
bool goes_on_without(const change::Atlas& atlas, FederateId id, const std::vector<bool>& billing) {
  const FederateSpec& spec = atlas.federate(id);
  const auto may_lapse = [](const InputSpec& input) { return input.absent_after != forever; };
  const auto is_billing = [&](const audit::Source& source) { return billing[source.sender]; };
  return (spec.maxwait.least != forever || std::ranges::any_of(spec.inputs, may_lapse)) &&
         (!spec.timers.empty() || !atlas.type(id).actions.empty() ||
          !std::ranges::all_of(atlas.sources(id), is_billing));
}

/// The `complete` federates, the later stages, and their sinks.
std::vector<bool> find_billing(const change::Atlas& atlas) {
  std::vector<bool> barred(atlas.size());
  for (;;) {
    std::vector<bool> billing = reach_from_complete(atlas, barred);
    bool is_final = true;
    for (FederateId id = 0; id < atlas.size(); ++id) {
      if (!billing[id] || atlas.type(id).kind != abi::Kind::federate || !goes_on_without(atlas, id, billing))
        continue;
      barred[id] = true;
      is_final = false;
    }
    if (is_final) return billing;
  }
}

}  // namespace

std::vector<bool> find_takers_of_common_tags(const Plan& plan) {
  const change::Atlas atlas{plan};
  const std::vector<const FederateSpec*> readers = find_complete_readers(plan);
  std::vector<bool> takers = find_billing(atlas);
  for (FederateId id = 0; id < atlas.size(); ++id)
    takers[id] = readers[id] != nullptr || (takers[id] && atlas.type(id).kind == abi::Kind::federate);
  return takers;
}

std::vector<bool> with_later_stages(const Plan& plan, std::vector<bool> named) {
  if (std::ranges::count(named, true) == 0) return named;
  const std::vector<const FederateSpec*> readers = find_complete_readers(plan);
  const std::vector<bool> takers = find_takers_of_common_tags(plan);
  std::vector<bool> barred = named;
  for (FederateId id = 0; id < named.size(); ++id) barred[id] = named[id] || !takers[id];
  const std::vector<bool> keeps_tags = reach_from_complete(change::Atlas{plan}, barred);
  for (FederateId id = 0; id < named.size(); ++id)
    named[id] = named[id] || (takers[id] && readers[id] == nullptr && !keeps_tags[id]);
  return named;
}

std::vector<FederateId> find_sinks_after(const Plan& plan, std::vector<FederateId> altered) {
  const change::Atlas atlas{plan};
  const std::vector<bool> billing = find_billing(atlas);
  const std::vector<bool> reached = atlas.descendants(std::move(altered));
  std::vector<FederateId> sinks;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (billing[id] && reached[id] && atlas.type(id).kind == abi::Kind::sink) sinks.push_back(id);
  }
  return sinks;
}

}  // namespace tw::apply
