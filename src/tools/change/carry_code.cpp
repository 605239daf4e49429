// What `apply` has settled about params and code outlasts the generation.

#include <ranges>

#include "change/compare.hpp"
#include "change/crossing.hpp"
#include "model/complete_readers.hpp"
#include "model/stop_plan.hpp"
#include "module/load.hpp"
#include "order/settings.hpp"

namespace tw::change {
namespace {

CodeId code_of_type(const abi::Catalog& code, const abi::TypeInfo& type) {
  const abi::Type* found = code.find(type.name);
  const module::Source* source = found == nullptr ? nullptr : module::source_of(*found);
  return source == nullptr ? unknown_code : source->id;
}

CodeId latest_code_of(const history::Snapshot& saved) {
  return saved.code_spans.empty() ? saved.code : saved.code_spans.back().code;
}

bool keeps_params(const Crossing& crossing, FederateId was, FederateId is) {
  const abi::TypeInfo& old_type = crossing.before.type(was);
  const abi::TypeInfo& type = crossing.after.type(is);
  return old_type.name == type.name && old_type.params.nodes == type.params.nodes &&
         crossing.before.federate(was).params == crossing.after.federate(is).params;
}

/// Empty if any of its earlier code could not run.
std::vector<history::CodeSpan> spans_with(CodeId next, Time from, const history::Snapshot& saved,
                                          const std::function<bool(CodeId)>& can_run) {
  std::vector<history::CodeSpan> spans = saved.code_spans;
  if (spans.empty()) spans.push_back({saved.code});
  // A common tag after the stop stands, since params may be waiting for it.
  if (spans.size() > 1 && spans[spans.size() - 2].until >= from) {
    spans.pop_back();
  } else {
    spans.back().until = from;
  }
  if (!std::ranges::all_of(spans, can_run, &history::CodeSpan::code)) return {};
  spans.push_back({next});
  return spans;
}

/// For each federate after the change, whether it is downstream of a client that is behind the stop,
/// and a `complete` federate can see it.
std::vector<bool> find_readers_of_late_clients(const Crossing& crossing) {
  std::vector<FederateId> ports;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const history::Snapshot& heir = crossing.heir(is);
    if (crossing.after.federate(is).ingress.client_tags && !heir.ended && !heir.is_vacant() &&
        heir.floor <= crossing.still.stop)
      ports.push_back(is);
  }
  std::vector<bool> readers = crossing.after.descendants(std::move(ports));
  const std::vector<const FederateSpec*> complete_readers = find_complete_readers(crossing.after.plan());
  for (FederateId is = 0; is < readers.size(); ++is)
    readers[is] = readers[is] && complete_readers[is] != nullptr;
  return readers;
}

bool keeps_its_widths(const FederateSpec& old_spec, const FederateSpec& spec) {
  const auto width = [](const auto& output) { return output.width; };
  return std::ranges::equal(old_spec.outputs, spec.outputs, {}, width, width);
}

bool keeps_its_slots(const Crossing& crossing, FederateId was, FederateId is) {
  return std::ranges::equal(crossing.lineage.old_inputs(is),
                            std::views::iota(std::size_t{0}, crossing.before.sources(was).size())) &&
         keeps_its_widths(crossing.before.federate(was), crossing.after.federate(is));
}

/// Whether late work would take the same ways and slots as before. Clients may come and go behind the others.
bool keeps_its_place(const Crossing& crossing, FederateId was, FederateId is,
                     const std::vector<bool>& may_get_late_work) {
  const FederateSpec& old_spec = crossing.before.federate(was);
  const FederateSpec& spec = crossing.after.federate(is);
  std::vector<bool> survives(old_spec.inputs.size());
  for (std::uint32_t input = 0; input < spec.inputs.size(); ++input) {
    const std::uint32_t old_input = crossing.lineage.old_inputs(is)[input];
    if (old_input == none) {
      if (may_get_late_work[crossing.after.origin(is, input).federate]) return false;
    } else {
      if (old_spec.inputs[old_input].slot != spec.inputs[input].slot) return false;
      survives[old_input] = true;
    }
  }
  for (std::uint32_t input = 0; input < survives.size(); ++input) {
    const FederateId sender = crossing.before.origin(was, input).federate;
    if (!survives[input] && crossing.before.type(sender).kind == abi::Kind::federate) return false;
  }
  return keeps_its_widths(old_spec, spec);
}

/// Whether its earlier params and code would still understand its state and its ports.
bool can_go_back(const Crossing& crossing, FederateId was, FederateId is) {
  const abi::TypeInfo& old_type = crossing.before.type(was);
  const abi::TypeInfo& type = crossing.after.type(is);
  const bool may_have_param_for_each_slot =
      std::ranges::count(type.params.nodes, Schema::Kind::list, &Schema::Node::kind) > 0;
  return old_type.name == type.name && compare(old_type, type).empty() &&
         !contradiction(crossing.before.facts(was), crossing.after.facts(is)) &&
         (!may_have_param_for_each_slot || keeps_its_slots(crossing, was, is));
}

history::OwnSettings settings_with(const FederateSpec& next, Time from, history::OwnSettings earlier) {
  std::erase_if(earlier.next, [&](const history::NextParams& each) { return each.from >= from; });
  if (next.params != (earlier.next.empty() ? earlier.params : earlier.next.back().params))
    earlier.next.push_back({from, next.params});
  return {next.maxwait, std::move(earlier.params), std::move(earlier.next), next.latest_start};
}

/// A federate's earlier params and code, and the tag at which the new ones follow.
struct Tariffs {
  history::OwnSettings settings;
  std::vector<history::CodeSpan> spans;
};

/// Nothing if the earlier ones cannot run any more.
std::optional<Tariffs> find_tariffs(const Crossing& crossing, FederateId was, FederateId is, CodeId next,
                                    const EarlierCode& earlier) {
  if (!can_go_back(crossing, was, is)) return std::nullopt;
  const history::Snapshot& saved = crossing.still.snapshot(crossing.before, was);
  // Both begin at one tag, which is no earlier than any that an `apply` has set.
  history::OwnSettings settings =
      saved.settings.value_or(history::OwnSettings{.params = crossing.before.federate(was).params});
  std::vector<history::CodeSpan> spans = saved.code_spans;
  Time from = crossing.still.stop.time + Duration{1};
  if (!settings.next.empty()) from = std::max(from, settings.next.back().from);
  if (spans.size() > 1) from = std::max(from, spans[spans.size() - 2].until);
  if (latest_code_of(saved) != next) {
    spans = spans_with(next, from, saved, earlier.runs_beside_the_new);
    if (spans.empty()) return std::nullopt;
  }
  return Tariffs{settings_with(crossing.after.federate(is), from, std::move(settings)), std::move(spans)};
}

/// These, and the federates that pass late work to or from them, however indirectly.
std::vector<bool> find_linked_stages(const Atlas& atlas, std::vector<FederateId> pending,
                                     const std::vector<bool>& may_get_late_work) {
  std::vector<bool> linked(atlas.size());
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    if (linked[id] || !may_get_late_work[id] || atlas.type(id).kind != abi::Kind::federate) continue;
    linked[id] = true;
    pending.insert(pending.end(), atlas.receivers(id).begin(), atlas.receivers(id).end());
    for (std::uint32_t input = 0; input < atlas.federate(id).inputs.size(); ++input)
      pending.push_back(atlas.origin(id, input).federate);
  }
  return linked;
}

}  // namespace

void keep_tariffs_of_late_work(const Crossing& crossing, const abi::Catalog& code,
                               const std::set<std::string>& backlogs, const EarlierCode& earlier) {
  const std::vector<bool> may_get_late_work = find_readers_of_late_clients(crossing);
  std::vector<std::pair<FederateId, Tariffs>> kept;
  std::vector<FederateId> only_new;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    const abi::TypeInfo& type = crossing.after.type(is);
    if (type.kind != abi::Kind::federate || !may_get_late_work[is]) continue;
    if (was == none || !keeps_its_place(crossing, was, is, may_get_late_work)) {
      only_new.push_back(is);
      continue;
    }
    const CodeId next = code_of_type(code, type);
    const bool keeps_code = latest_code_of(crossing.still.snapshot(crossing.before, was)) == next;
    if (keeps_code && keeps_params(crossing, was, is)) continue;
    const bool is_named = backlogs.contains(crossing.before.federate(was).name);
    if (auto tariffs = is_named ? std::nullopt : find_tariffs(crossing, was, is, next, earlier)) {
      kept.emplace_back(is, std::move(*tariffs));
    } else {
      only_new.push_back(is);
    }
  }

  // Half of each release would give a result that neither gives.
  const std::vector<bool> gets_the_new =
      find_linked_stages(crossing.after, std::move(only_new), may_get_late_work);
  for (auto& [is, tariffs] : kept) {
    if (gets_the_new[is]) continue;
    history::Snapshot& heir = crossing.heir(is);
    if (!tariffs.spans.empty()) heir.code = tariffs.spans.back().code;
    heir.code_spans = std::move(tariffs.spans);
    if (!tariffs.settings.next.empty()) heir.settings = std::move(tariffs.settings);
  }
}

void carry_common_tags(const Crossing& crossing, const abi::Catalog& code,
                       const std::set<std::string>& backlogs, const EarlierCode* code_alone) {
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    const abi::TypeInfo& type = crossing.after.type(is);
    if (was == none || type.kind != abi::Kind::federate || !keeps_params(crossing, was, is) ||
        backlogs.contains(crossing.before.federate(was).name))
      continue;
    const history::Snapshot& saved = crossing.still.snapshot(crossing.before, was);
    history::Snapshot& heir = crossing.heir(is);
    const CodeId next = code_of_type(code, type);
    if (latest_code_of(saved) == next) {
      heir.code_spans = saved.code_spans;
    } else if (code_alone != nullptr) {
      heir.code_spans = spans_with(next, crossing.still.stop.time + Duration{1}, saved, [&](CodeId earlier) {
        return earlier != unknown_code && (!type.python || code_alone->runs_beside_the_new(earlier));
      });
    }
    if (!heir.code_spans.empty()) heir.code = next;
    // Earlier params may belong to earlier code.
    if (!saved.settings || saved.settings->next.empty() ||
        (saved.code_spans.size() > 1 && heir.code_spans.empty()))
      continue;
    const FederateSpec& spec = crossing.after.federate(is);
    if (saved.settings->next.back().params == spec.params &&
        !contradiction_in_ports(crossing.before.facts(was), crossing.after.facts(is)))
      heir.settings = {spec.maxwait, saved.settings->params, saved.settings->next, spec.latest_start};
  }
}

void name_code_of_earlier_work(const Crossing& crossing, const abi::Catalog& code) {
  std::vector<bool> has_work = find_backlogs(crossing);
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    for (const history::Quarantine& each : crossing.heirs[shard.id].tables.quarantined)
      has_work[shard.federates[each.federate].id] = true;
  }
  const std::vector<bool> may_get_late_work = find_readers_of_late_clients(crossing);
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const abi::TypeInfo& type = crossing.after.type(is);
    if (type.kind == abi::Kind::federate && (has_work[is] || may_get_late_work[is]))
      crossing.heir(is).code = code_of_type(code, type);
  }
}

void guard_applied_code(const Crossing& crossing, const abi::Catalog& code,
                        const std::set<CodeId>& replaced) {
  std::set<CodeId> in_force;
  for (const SavedShard& shard : crossing.still.shards) {
    for (const history::TypeCode& applied : shard.tables.edition.shared.code.types)
      in_force.insert(applied.code);
    for (const history::Snapshot& federate : shard.federates) in_force.insert(latest_code_of(federate));
  }
  for (FederateId was = 0; was < crossing.before.size(); ++was) {
    const abi::TypeInfo& type = crossing.before.type(was);
    const CodeId given = type.kind == abi::Kind::federate ? code_of_type(code, type) : unknown_code;
    if (!replaced.contains(given) || !in_force.insert(given).second) continue;
    crossing.review.obstacles.push_back(
        fmt::format("the module of {} is the code {}, which an `apply` has replaced. Give the applied "
                    "module, which {}. To go "
                    "back, use `tagwarden apply`",
                    type.name, code_name(given),
                    crossing.review.restores ? "`restore --code-to` writes out"
                                             : "the nodes keep in code/ in their folders"));
  }
}

void carry_replaced_code(const Crossing& crossing, const abi::Catalog& code, std::set<CodeId> replaced) {
  history::AppliedCode applied;
  for (const auto& type : code.types) {
    applied.types.push_back({type->info().name, code_of_type(code, type->info())});
    replaced.erase(applied.types.back().code);
  }
  if (replaced.empty()) return;
  applied.replaced = {replaced.begin(), replaced.end()};
  history::SharedSettings shared = order::shared_settings_of(crossing.after.plan());
  shared.code = std::move(applied);
  for (Inheritance& heir : crossing.heirs) heir.tables.settings.shared = shared;
  crossing.heirs[decider_among(crossing.after.plan().shards)].tables.edition.shared = shared;
}

}  // namespace tw::change
