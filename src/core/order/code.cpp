#include "order/code.hpp"

#include <mutex>

#include "base/facts.hpp"
#include "order/snapshot.hpp"

namespace tw::order {
namespace {

std::mutex condemned_mutex;
std::map<CodeId, std::string> condemned;

bool says(const history::Quarantine& quarantine, std::string_view failure) {
  return quarantine.reason.find(failure) != std::string::npos;
}

/// The thread's owner bars a federate whose call was cut short, and must give the same reason.
std::string failed_at(Occasion occasion, FederateId id, const Failure& failure) {
  std::string reason = reason_for(occasion, failure.reason);
  if (failure.abandoned) occasions[id] = occasion;
  if (overdue.contains(id)) overdue[id] = reason;
  return reason;
}

/// Makes `instance` unless there is one. Returns why it failed, if it did.
std::optional<std::string> start(State& state, std::uint32_t federate, const abi::Type& type,
                                 const std::optional<SavedState>& saved,
                                 std::unique_ptr<abi::Instance>& instance) {
  const FederateId id = state.members[federate].id;
  if (!instance) {
    const auto failure = attempt(id, instance, [&] { instance = instantiate(state.spec, federate, type); });
    if (failure) return failed_at(Occasion::start, id, *failure);
  }
  if (!saved) return std::nullopt;
  const auto failure = attempt(id, instance, [&] { instance->load(saved->bytes, saved->version); });
  if (failure) return failed_at(Occasion::load, id, *failure);
  return std::nullopt;
}

/// Throws SaveFailed.
std::optional<SavedState> state_of(State& state, std::uint32_t federate) {
  const Member& member = state.members[federate];
  if (!member.instance) {
    const auto parked = state.parked.find(federate);
    return parked == state.parked.end() ? std::nullopt : parked->second.state;
  }
  SavedState saved{.version = member.type->code->info().state_version};
  if (const auto failure = state.attempt(federate, [&] { member.instance->save(saved.bytes); }))
    throw SaveFailed(failure->reason);
  return saved;
}

bool runs_code(const Member& member) {
  return member.type->kind == abi::Kind::federate && member.health != Health::broken;
}

const Facts& facts_in(const State& state, CodeId code, std::uint32_t federate) {
  const abi::Catalog* catalog = state.codes->find(code);
  const FederateSpec& spec = state.spec.federates[federate];
  const abi::Type* type = catalog == nullptr ? nullptr : catalog->find(state.spec.types[spec.type].name);
  return type == nullptr || facts_of(*type).empty() ? state.spec.planned_facts(spec.type) : facts_of(*type);
}

/// How the own code would misread what the code that the log names has saved, if it would.
std::optional<std::string> misreading(const State& state, std::uint32_t federate) {
  const CodeId code = state.made_by[federate];
  if (state.codes == nullptr || code == own_code(state, federate)) return std::nullopt;
  const Facts& own = facts_of(*state.members[federate].type->code);
  const Facts& earlier = std::ranges::count(state.codes->stood_in_for(), code) > 0
                             ? state.spec.planned_facts(state.spec.federates[federate].type)
                             : facts_in(state, code, federate);
  if (const auto found = contradiction(about_state(earlier), about_state(own)))
    return fmt::format("{}{}. That takes a higher state_version, and a change", load_failure, *found);
  if (const auto found = contradiction_in_ports(earlier, own))
    return fmt::format("it would misread messages or parameters: {}. That takes a change", *found);
  return std::nullopt;
}

/// As `start`, with the own code.
std::optional<std::string> start_own(State& state, std::uint32_t federate,
                                     const std::optional<SavedState>& saved,
                                     std::unique_ptr<abi::Instance>& instance) {
  if (auto objection = saved ? misreading(state, federate) : std::nullopt) return objection;
  return start(state, federate, *state.members[federate].type->code, saved, instance);
}

/// As `start_own`, for a federate that can keep the instance that it has.
std::optional<std::string> try_own(State& state, std::uint32_t federate,
                                   const std::optional<SavedState>& saved,
                                   std::unique_ptr<abi::Instance>& instance) {
  const CodeId code = own_code(state, federate);
  if (auto reason = why_condemned(code)) return reason;
  calls.why_abandoned = nullptr;
  std::optional<std::string> refusal = start_own(state, federate, saved, instance);
  const FederateId id = state.members[federate].id;
  const bool abandoned = calls.why_abandoned != nullptr;
  if (abandoned) failed_trials.insert(id);
  if (refusal && (abandoned || overdue.erase(id) > 0)) condemn(code, *refusal);
  return refusal;
}

void start_or_park(State& state, std::uint32_t federate, CodeId code, std::optional<SavedState> saved,
                   bool puts_off) {
  Member& member = state.members[federate];
  state.made_by[federate] = code;
  state.parked.erase(federate);
  if (!runs_code(member)) return;
  if (state.codes == nullptr || state.written_off.contains(federate) || code == own_code(state, federate)) {
    if (auto failure = start_own(state, federate, saved, member.instance))
      state.mark_broken(federate, member.floor, std::move(*failure));
    return;
  }
  std::optional<std::string> failure;
  if (const abi::Catalog* catalog = state.codes->find(code)) {
    const abi::Type* type = catalog->find(member.type->info->name);
    if (type == nullptr || !same_interface(type->info(), *member.type->info)) {
      failure = "it has no such type";
    } else if (std::ranges::count(state.codes->stood_in_for(), code) > 0) {
      failure = start_own(state, federate, saved, member.instance);
    } else if (puts_off) {
      failure = "it has failed to start before";
    } else {
      failure = start(state, federate, *type, saved, member.instance);
    }
    if (!failure) return;
    destroy(member.id, member.instance);
  }
  state.parked[federate] = {std::move(saved), std::move(failure)};
}

}  // namespace

void condemn(CodeId code, const std::string& reason) {
  const std::scoped_lock lock{condemned_mutex};
  condemned.try_emplace(code, reason);
}

std::optional<std::string> why_condemned(CodeId code) {
  const std::scoped_lock lock{condemned_mutex};
  const auto found = condemned.find(code);
  return found == condemned.end() ? std::nullopt : std::optional{found->second};
}

bool blames_state(const history::Quarantine& quarantine) {
  return says(quarantine, start_failure) || says(quarantine, save_failure) || says(quarantine, load_failure);
}

bool distrust_code(State& state, const history::Quarantine& quarantine) {
  if (!blames_state(quarantine)) return false;
  return (says(quarantine, start_failure) ? state.put_off : state.written_off)
      .insert(quarantine.federate)
      .second;
}

void take_up(State& state, std::uint32_t federate, CodeId code, std::optional<SavedState> saved) {
  start_or_park(state, federate, code, std::move(saved), state.put_off.contains(federate));
}

void follow(State& state, const history::NewCode& note) {
  Member& member = state.members[note.federate];
  std::optional<SavedState> saved;
  try {
    if (!note.afresh && runs_code(member)) saved = state_of(state, note.federate);
  } catch (const SaveFailed& failure) {
    state.mark_broken(note.federate, member.floor, std::string{save_failure} + failure.what());
  }
  if (runs_code(member)) destroy(member.id, member.instance);
  take_up(state, note.federate, note.code, std::move(saved));
}

void require_instance(State& state, std::uint32_t federate) {
  const CodeId code = state.made_by[federate];
  if (state.put_off.contains(federate) || !state.parked.contains(federate))
    start_or_park(state, federate, code, state_of(state, federate), false);
  const auto parked = state.parked.extract(federate);
  if (!parked) return;
  const std::optional<std::string>& failure = parked.mapped().failure;
  if (!failure) state.lacking[federate] = code;
  state.mark_broken(federate, state.members[federate].floor,
                    fmt::format("it has steps to make again with the code {}, but {}", code_name(code),
                                failure.value_or("this node lacks that")));
}

CodeId own_code(const State& state, std::uint32_t federate) {
  return state.codes->own(state.members[federate].type->info->name);
}

bool may_stand_in(const State& state, std::uint32_t federate) {
  const CodeId code = state.made_by[federate];
  return code == unknown_code ||
         (std::ranges::count(state.codes->stood_in_for(), code) > 0 && code != own_code(state, federate));
}

bool is_stood_in_for(const State& state, std::uint32_t federate) {
  return may_stand_in(state, federate) ||
         (state.written_off.contains(federate) && state.made_by[federate] != own_code(state, federate));
}

Handover hand_to_own_code(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  Handover handover{{federate, own_code(state, federate)}};
  if (!member.instance || !is_stood_in_for(state, federate)) {
    const std::optional<SavedState> saved = state_of(state, federate);
    std::unique_ptr<abi::Instance> instance;
    handover.note.afresh = !saved;
    handover.refusal = (member.instance ? try_own : start_own)(state, federate, saved, instance);
    if (!handover.refusal) instance.swap(member.instance);
    destroy(member.id, instance);
    if (handover.refusal) return handover;
  }
  state.made_by[federate] = handover.note.code;
  state.parked.erase(federate);
  return handover;
}

}  // namespace tw::order
