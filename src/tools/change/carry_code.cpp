// What `apply` has settled about params and code outlasts the generation.

#include <ranges>

#include "base/replaced_code.hpp"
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

bool is_other_code(const abi::Catalog& code, const abi::TypeInfo& type, CodeId earlier) {
  if (code_of_type(code, type) == unknown_code) return earlier != unknown_code;
  return !module::source_of(*code.find(type.name))->is_named(earlier);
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

std::vector<FederateId> find_tagging_ports(const Crossing& crossing) {
  std::vector<FederateId> ports;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const history::Snapshot& heir = crossing.heir(is);
    if (crossing.after.federate(is).ingress.client_tags && !heir.ended && !heir.is_vacant())
      ports.push_back(is);
  }
  return ports;
}

/// The ports whose clients may yet send tags from before the stop.
std::vector<FederateId> find_late_ports(const Crossing& crossing) {
  std::vector<FederateId> ports = find_tagging_ports(crossing);
  std::erase_if(ports, [&](FederateId is) {
    return crossing.heir(is).floor > crossing.still.left_through(crossing.lineage.predecessor(is));
  });
  return ports;
}

/// For each federate after the change, whether it is downstream of a client that is behind the stop,
/// and a `complete` federate can see it.
std::vector<bool> find_readers_of_late_clients(const Crossing& crossing, std::vector<FederateId> late_ports) {
  std::vector<bool> readers = crossing.after.descendants(std::move(late_ports));
  const std::vector<const FederateSpec*> complete_readers = find_complete_readers(crossing.after.plan());
  for (FederateId is = 0; is < readers.size(); ++is)
    readers[is] = readers[is] && complete_readers[is] != nullptr;
  return readers;
}

/// The same, with the stages after each `complete` federate, since a release may move a charge there.
std::vector<bool> with_later_stages(const Atlas& atlas, const std::vector<bool>& readers) {
  std::vector<FederateId> complete;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    if (readers[id] && atlas.federate(id).complete) complete.push_back(id);
  }
  std::vector<bool> stages = atlas.descendants(std::move(complete));
  for (FederateId id = 0; id < atlas.size(); ++id) stages[id] = stages[id] || readers[id];
  return stages;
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

void give(history::Snapshot& heir, Tariffs tariffs) {
  if (!tariffs.spans.empty()) heir.code = tariffs.spans.back().code;
  heir.code_spans = std::move(tariffs.spans);
  if (!tariffs.settings.next.empty()) heir.settings = std::move(tariffs.settings);
}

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

/// What a change means for the late work of one federate or sink.
struct LateStage {
  bool is_altered = false;  // It has other params or code.
  bool has_say = false;     // Its senders may keep the earlier release only if it does.
  bool gets_the_new = false;
  std::optional<Tariffs> tariffs;
};

/// Late work would then be tardy, and a federate never goes back to earlier params.
bool may_go_on_without_late_work(const FederateSpec& spec, const abi::TypeInfo& type) {
  const auto may_lapse = [](const InputSpec& input) { return input.absent_after != forever; };
  return spec.inputs.size() + spec.timers.size() + type.actions.size() > 1 &&
         (spec.maxwait.least != forever || std::ranges::any_of(spec.inputs, may_lapse));
}

/// Decides which release each stage runs late work with. Half of each would give a result that neither gives.
class LateWork {
 public:
  LateWork(const Crossing& crossing, const abi::Catalog& code, const std::set<std::string>& backlogs,
           const EarlierCode& earlier, std::vector<FederateId> late_ports)
      : crossing_(crossing),
        code_(code),
        backlogs_(backlogs),
        earlier_(earlier),
        late_ports_(std::move(late_ports)) {
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (is_stage(is)) stages_[is] = judge(is);
    }
    spread(&LateStage::has_say, [&](FederateId id) { return senders(id); });
    spread(&LateStage::gets_the_new, [&](FederateId id) {
      std::vector<FederateId> linked = stages_[id].has_say ? senders(id) : std::vector<FederateId>{};
      linked.insert(linked.end(), after_.receivers(id).begin(), after_.receivers(id).end());
      return linked;
    });
  }

  void keep_tariffs() {
    for (FederateId is = 0; is < stages_.size(); ++is) {
      std::optional<Tariffs>& tariffs = stages_[is].tariffs;
      if (!stages_[is].gets_the_new && tariffs) give(crossing_.heir(is), std::move(*tariffs));
    }
  }

  void refuse_other_tariffs() const {
    std::vector<bool> reached(stages_.size());
    for (const FederateId port : late_ports_) {
      for (std::vector<FederateId> pending{port}; !pending.empty();) {
        const FederateId is = pending.back();
        pending.pop_back();
        if (reached[is] || !is_seen_[is]) continue;
        reached[is] = true;
        pending.insert(pending.end(), after_.receivers(is).begin(), after_.receivers(is).end());
        if (is_repriced_unasked(is)) refuse(port, is);
      }
    }
  }

  /// The late ports, as they were, for each of which that would refuse the change.
  [[nodiscard]] std::set<FederateId> find_ports_in_the_way() const {
    std::vector<bool> leads_there(stages_.size());
    std::vector<FederateId> pending;
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (is_seen_[is] && is_repriced_unasked(is)) pending.push_back(is);
    }
    while (!pending.empty()) {
      const FederateId is = pending.back();
      pending.pop_back();
      if (leads_there[is]) continue;
      leads_there[is] = true;
      std::ranges::copy(senders(is), std::back_inserter(pending));
    }
    std::set<FederateId> ports;
    for (const FederateId port : late_ports_) {
      if (leads_there[port]) ports.insert(crossing_.lineage.predecessor(port));
    }
    return ports;
  }

 private:
  [[nodiscard]] bool is_stage(FederateId id) const {
    return is_reached_[id] && after_.type(id).kind != abi::Kind::ingress;
  }

  [[nodiscard]] const std::string& old_name(FederateId is) const {
    return crossing_.before.federate(crossing_.lineage.predecessor(is)).name;
  }

  [[nodiscard]] std::vector<FederateId> senders(FederateId id) const {
    std::vector<FederateId> all(after_.sources(id).size());
    std::ranges::transform(after_.sources(id), all.begin(), &audit::Source::sender);
    return all;
  }

  void spread(bool LateStage::*mark, const std::function<std::vector<FederateId>(FederateId)>& neighbours) {
    std::vector<FederateId> pending;
    for (FederateId id = 0; id < stages_.size(); ++id) {
      if (stages_[id].*mark) pending.push_back(id);
    }
    while (!pending.empty()) {
      const FederateId id = pending.back();
      pending.pop_back();
      for (const FederateId next : neighbours(id)) {
        if (is_stage(next) && !std::exchange(stages_[next].*mark, true)) pending.push_back(next);
      }
    }
  }

  [[nodiscard]] LateStage judge(FederateId is) const {
    const FederateId was = crossing_.lineage.predecessor(is);
    if (was == none) return {.has_say = true, .gets_the_new = true};
    const abi::TypeInfo& type = after_.type(is);
    const bool is_sink = type.kind != abi::Kind::federate;  // The log names no code of its.
    const CodeId next = code_of_type(code_, type);
    const bool has_other_params = !keeps_params(crossing_, was, is);
    const bool has_other_code =
        is_sink
            ? !compare(crossing_.before.type(was), type).empty()
            : next != unknown_code &&
                  is_other_code(code_, type, latest_code_of(crossing_.still.snapshot(crossing_.before, was)));
    LateStage stage{.is_altered = has_other_params || has_other_code};
    const bool outruns_params =
        has_other_params && !is_seen_[is] && may_go_on_without_late_work(after_.federate(is), type);
    if (stage.is_altered && !is_sink && !outruns_params && !backlogs_.contains(old_name(is)))
      stage.tariffs = find_tariffs(crossing_, was, is, next, earlier_);
    stage.gets_the_new =
        (stage.is_altered && !stage.tariffs) || !keeps_its_place(crossing_, was, is, is_reached_);
    // A display that merely shares the module of several ledgers does not tie them together.
    stage.has_say = is_seen_[is] || has_other_params || stage.gets_the_new;
    return stage;
  }

  [[nodiscard]] bool is_repriced_unasked(FederateId is) const {
    if (!stages_[is].is_altered || !stages_[is].gets_the_new) return false;
    const history::Snapshot& saved =
        crossing_.still.snapshot(crossing_.before, crossing_.lineage.predecessor(is));
    const bool takes_work =
        !saved.ended && !saved.is_vacant() && crossing_.heir(is).state_version != never_ran;
    return takes_work && !backlogs_.contains(old_name(is));
  }

  void refuse(FederateId port, FederateId is) const {
    crossing_.review.obstacles.push_back(fmt::format(
        "{0} may still send work from before the stop, and {1} would do that with other params or code, "
        "since it or a stage that is linked with it cannot keep the earlier ones. {2}, or accept that with "
        "--apply-to-backlog '{1}'",
        after_.federate(port).name, old_name(is),
        crossing_.review.restores ? "Restore it with the files of that time"
                                  : "First let the client sign off or promise progress beyond the stop"));
  }

  const Crossing& crossing_;
  const Atlas& after_ = crossing_.after;
  const abi::Catalog& code_;
  const std::set<std::string>& backlogs_;
  const EarlierCode& earlier_;
  std::vector<FederateId> late_ports_;
  std::vector<bool> is_seen_ =
      find_readers_of_late_clients(crossing_, late_ports_);  // By a `complete` federate.
  std::vector<bool> is_reached_ = with_later_stages(after_, is_seen_);
  std::vector<LateStage> stages_ = std::vector<LateStage>(after_.size());
};

}  // namespace

void keep_tariffs_of_late_work(const Crossing& crossing, const abi::Catalog& code,
                               const std::set<std::string>& backlogs, const EarlierCode& earlier) {
  if (!crossing.still.is_stuck.empty()) {
    // Any client may turn out to be behind the stop. No earlier code is loaded for that mere chance.
    const EarlierCode hoped_for{.runs_beside_the_new = [](CodeId) { return true; }};
    crossing.review.needed_ports.merge(
        LateWork{crossing, code, backlogs, hoped_for, find_tagging_ports(crossing)}.find_ports_in_the_way());
  }
  LateWork late{crossing, code, backlogs, earlier, find_late_ports(crossing)};
  // The other guards may have said the same of that client or federate.
  if (crossing.review.obstacles.empty()) late.refuse_other_tariffs();
  late.keep_tariffs();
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
    if (!is_other_code(code, type, latest_code_of(saved))) {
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

void finish_release(const Crossing& crossing, const abi::Catalog& code, const std::set<std::string>& backlogs,
                    const EarlierCode& earlier) {
  const std::vector<bool> has_work = find_backlogs(crossing);
  std::set<CodeId> in_force;
  std::vector<FederateId> others;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    const abi::TypeInfo& type = crossing.after.type(is);
    if (was == none || !has_work[is] || type.kind != abi::Kind::federate ||
        crossing.heir(is).state_version == never_ran || code_of_type(code, type) == unknown_code)
      continue;
    if (!is_other_code(code, type, latest_code_of(crossing.still.snapshot(crossing.before, was)))) {
      in_force.insert(code_of_type(code, type));
    } else if (keeps_params(crossing, was, is) && !backlogs.contains(crossing.before.federate(was).name)) {
      others.push_back(is);
    }
  }
  for (const FederateId is : others) {
    const CodeId next = code_of_type(code, crossing.after.type(is));
    if (!in_force.contains(next)) continue;
    std::optional<Tariffs> tariffs =
        find_tariffs(crossing, crossing.lineage.predecessor(is), is, next, earlier);
    if (tariffs) give(crossing.heir(is), std::move(*tariffs));
  }
}

void name_code_of_earlier_work(const Crossing& crossing, const abi::Catalog& code) {
  std::vector<bool> has_work = find_backlogs(crossing);
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    for (const history::Quarantine& each : crossing.heirs[shard.id].tables.quarantined)
      has_work[shard.federates[each.federate].id] = true;
  }
  const std::vector<bool> may_get_late_work =
      with_later_stages(crossing.after, find_readers_of_late_clients(crossing, find_late_ports(crossing)));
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
    if (!is_replaced(given, replaced, in_force) || !in_force.insert(given).second) continue;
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
