#include "order/code.hpp"

#include <mutex>

#include "base/facts.hpp"
#include "order/applied_code.hpp"
#include "order/caretaker.hpp"
#include "order/snapshot.hpp"

namespace tw::order {
namespace {

std::mutex condemned_mutex;
std::map<CodeId, std::string> condemned;
thread_local CodeId last_tried = unknown_code;

/// Makes `instance` unless there is one. Returns why it failed, if it did.
std::optional<Failure> start(State& state, std::uint32_t federate, const abi::Type& type,
                             const std::optional<SavedState>& saved, std::unique_ptr<abi::Instance>& instance,
                             bool may_await_params = true) {
  std::optional<Failure> failure;
  calls.occasion = Occasion::start;
  if (!instance)
    failure = state.attempt(federate, instance, [&] {
      instance = instantiate(state.spec, federate, type, state.params_of(federate));
    });
  if (failure && saved && may_await_params && !failure->abandoned && !failure->interrupted) {
    instance = start_caretaker(state, federate, type, failure->reason);
    if (instance) failure.reset();
  }
  calls.occasion = Occasion::load;
  if (saved && !failure)
    failure = state.attempt(federate, instance, [&] { instance->load(saved->bytes, saved->version); });
  calls.occasion = Occasion::other;
  return failure;
}

/// Throws SaveFailed.
std::optional<SavedState> state_of(State& state, std::uint32_t federate) {
  const Member& member = state.members[federate];
  if (state.logged[federate]) return state.logged[federate];
  if (member.instance) return save_instance(state, federate);
  const auto parked = state.parked.find(federate);
  return parked == state.parked.end() ? std::nullopt : parked->second.state;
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

/// What the federate's saved state means. Null if that is sure to be what the own code means by it.
const Facts* earlier_facts(const State& state, std::uint32_t federate) {
  if (state.codes == nullptr) return nullptr;
  const std::uint32_t type = state.spec.federates[federate].type;
  if (state.members[federate].type->logs_state && !state.state_facts[type].empty())
    return &state.state_facts[type];
  const CodeId code = state.made_by[federate];
  if (code == own_code(state, federate)) return nullptr;
  return std::ranges::count(state.codes->stood_in_for(), code) > 0 ? &state.spec.planned_facts(type)
                                                                   : &facts_in(state, code, federate);
}

/// A state may still hold an enumerator that its last code, whose facts are `earlier`, had dropped.
Facts state_facts_so_far(const State& state, std::uint32_t federate, const Facts& earlier) {
  const std::span<const Fact> last = about_state(earlier);
  return with_other_subjects({last.begin(), last.end()},
                             state.state_facts[state.spec.federates[federate].type]);
}

/// Gives the federate to the code of `note`, which takes into the log any name that this code drops.
void pass_on(State& state, history::NewCode& note) {
  const std::uint32_t federate = note.federate;
  const CodeId before = std::exchange(state.made_by[federate], note.code);
  if (note.afresh || state.members[federate].type->logs_state) return;
  const std::uint32_t type = state.spec.federates[federate].type;
  const bool is_stood_in_for = std::ranges::count(state.codes->stood_in_for(), before) > 0;
  const Facts so_far = state_facts_so_far(
      state, federate, is_stood_in_for ? state.spec.planned_facts(type) : facts_in(state, before, federate));
  const std::span<const Fact> next = about_state(facts_of(running_type(state, federate)));
  Facts all = with_other_subjects({next.begin(), next.end()}, so_far);
  Facts& known = state.state_facts[type];
  if (known.empty() ? all.size() > next.size() : all != known) note.state_facts = known = std::move(all);
}

/// How the own code would misread what the code that the log names has saved, if it would.
std::optional<Failure> misreading(const State& state, std::uint32_t federate) {
  const Facts* earlier = earlier_facts(state, federate);
  if (earlier == nullptr) return std::nullopt;
  const Facts& own = facts_of(own_type(state, federate));
  if (const auto found = contradiction(state_facts_so_far(state, federate, *earlier), about_state(own))) {
    return Failure{.reason = *found + ". That takes a higher state_version, and a change",
                   .occasion = Occasion::load};
  }
  if (const auto found = contradiction_in_ports(*earlier, own))
    return Failure{fmt::format("it would misread messages or parameters: {}. That takes a change", *found)};
  return std::nullopt;
}

/// As `start`, with the own code.
std::optional<Failure> start_own(State& state, std::uint32_t federate, const std::optional<SavedState>& saved,
                                 std::unique_ptr<abi::Instance>& instance) {
  if (auto objection = saved ? misreading(state, federate) : std::nullopt) return objection;
  return start(state, federate, own_type(state, federate), saved, instance);
}

/// As `start_own`, for a federate that can go on with other code.
std::optional<Failure> try_own(State& state, std::uint32_t federate, const std::optional<SavedState>& saved,
                               std::unique_ptr<abi::Instance>& instance) {
  const CodeId code = own_code(state, federate);
  if (auto reason = why_condemned(code)) return Failure{std::move(*reason)};
  last_tried = code;
  calls.is_trial = true;
  std::optional<Failure> refusal = start_own(state, federate, saved, instance);
  calls.is_trial = false;
  if (refusal && (refusal->abandoned || refusal->interrupted)) condemn(code, refusal->describe());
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
      state.mark_broken(federate, member.floor, *failure);
    return;
  }
  std::optional<Failure> failure;
  if (const abi::Catalog* catalog = state.codes->find(code)) {
    const abi::Type* type = catalog->find(member.type->info->name);
    if (type == nullptr || !same_interface(type->info(), *member.type->info)) {
      failure = Failure{"it has no such type"};
    } else if (std::ranges::count(state.codes->stood_in_for(), code) > 0) {
      failure = start_own(state, federate, saved, member.instance);
    } else if (puts_off) {
      failure = Failure{"it has failed to start before"};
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

CodeId code_last_tried() { return last_tried; }

bool blames_state(const history::Quarantine& quarantine) {
  return occasion_of(quarantine) != Occasion::other;
}

bool distrust_code(State& state, const history::Quarantine& quarantine) {
  if (!blames_state(quarantine)) return false;
  return (occasion_of(quarantine) == Occasion::start ? state.put_off : state.written_off)
      .insert(quarantine.federate)
      .second;
}

void take_up(State& state, std::uint32_t federate, CodeId code, std::optional<SavedState> saved) {
  if (!state.members[federate].type->logs_state)
    return start_or_park(state, federate, code, std::move(saved), state.put_off.contains(federate));
  destroy(state.members[federate].id, state.members[federate].instance);
  state.made_by[federate] = code;
  state.logged[federate] = std::move(saved);
}

void follow(State& state, const history::NewCode& note) {
  Member& member = state.members[note.federate];
  std::optional<SavedState> saved;
  try {
    if (!note.afresh && runs_code(member)) saved = state_of(state, note.federate);
  } catch (const SaveFailed& failure) {
    state.mark_broken(note.federate, member.floor, failure.failure());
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
  const std::optional<Failure>& failure = parked.mapped().failure;
  if (!failure) state.lacking[federate] = code;
  state.mark_broken(federate, state.members[federate].floor,
                    {fmt::format("it has steps to make again with the code {}, but {}", code_name(code),
                                 failure ? failure->describe() : "this node lacks that")});
}

const abi::Type& running_type(const State& state, std::uint32_t federate) {
  const MemberType& type = *state.members[federate].type;
  const CodeId code = state.made_by[federate];
  const bool is_own =
      state.codes == nullptr || code == own_code(state, federate) || is_stood_in_for(state, federate);
  const abi::Catalog* kept = is_own ? nullptr : state.codes->find_for_new_steps(code);
  return kept == nullptr ? own_type(state, federate) : *kept->find(type.info->name);
}

std::optional<Failure> renew_instance(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  try {
    const SavedState saved = save_instance(state, federate);
    destroy(member.id, member.instance);
    return start(state, federate, running_type(state, federate), saved, member.instance, false);
  } catch (const SaveFailed& failure) {
    return failure.failure();
  }
}

bool has_code_of(const State& state, std::uint32_t federate) {
  return state.codes == nullptr || state.codes->find(state.made_by[federate]) != nullptr;
}

CodeId own_code(const State& state, std::uint32_t federate) {
  const AppliedType* applied = applied_to(state, federate);
  return applied != nullptr ? applied->code : state.codes->own(state.members[federate].type->info->name);
}

const abi::Type& own_type(const State& state, std::uint32_t federate) {
  const AppliedType* applied = applied_to(state, federate);
  return applied != nullptr ? *applied->type : *state.members[federate].type->code;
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
    const std::optional<SavedState>& saved = handover.state = state_of(state, federate);
    std::unique_ptr<abi::Instance> instance;
    handover.note.afresh = !saved;
    handover.refusal = (member.instance ? try_own : start_own)(state, federate, saved, instance);
    if (!handover.refusal) instance.swap(member.instance);
    destroy(member.id, instance);
    if (handover.refusal) return handover;
  }
  pass_on(state, handover.note);
  state.parked.erase(federate);
  return handover;
}

Handover hand_to_kept_code(State& state, std::uint32_t federate, CodeId code) {
  Member& member = state.members[federate];
  const abi::Type* type = state.codes->find_for_new_steps(code)->find(member.type->info->name);
  if (type == nullptr || !same_interface(type->info(), *member.type->info))
    return {{federate, code}, Failure{"it has no such type"}};
  Handover handover{.note = {federate, code}, .state = state_of(state, federate)};
  std::unique_ptr<abi::Instance> instance;
  handover.refusal = start(state, federate, *type, handover.state, instance);
  if (!handover.refusal) {
    instance.swap(member.instance);
    pass_on(state, handover.note);
  }
  destroy(member.id, instance);
  return handover;
}

bool runs_with_other_code(const State& state, std::uint32_t federate) {
  const CodeId code = state.made_by[federate];
  return state.logged[federate] && state.codes != nullptr && code != unknown_code &&
         code != own_code(state, federate) && !state.released.contains(federate);
}

bool keeps_logged_code(const State& state, std::uint32_t federate) {
  return applied_to(state, federate) != nullptr && runs_with_other_code(state, federate) &&
         state.codes->find_for_new_steps(state.made_by[federate]) != nullptr;
}

std::optional<std::string> load_logged_state(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  if (!member.type->logs_state || member.health != Health::sound) return std::nullopt;
  std::optional<SavedState>& logged = state.logged[federate];
  if (member.quarantined) {
    // A release brings another replay. Until then it is in snapshots only if its state is at hand.
    if (!logged && !member.instance) state.mark_broken(state.quarantined.at(federate));
    return std::nullopt;
  }
  if (!member.instance && keeps_logged_code(state, federate)) {
    if (auto failure = start(state, federate, running_type(state, federate), logged, member.instance))
      state.mark_broken(federate, member.floor, *failure);
    return std::nullopt;
  }
  const bool may_refuse = runs_with_other_code(state, federate);
  if (const auto failure =
          member.instance ? std::nullopt
                          : (may_refuse ? try_own : start_own)(state, federate, logged, member.instance)) {
    destroy(member.id, member.instance);
    if (may_refuse) return failure->describe();
    state.mark_broken(federate, member.floor, *failure);
    return std::nullopt;
  }
  try {
    if (!logged) logged = save_instance(state, federate);
  } catch (const SaveFailed& failure) {
    state.mark_broken(federate, member.floor, failure.failure());
  }
  return std::nullopt;
}

void start_logged_afresh(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  if (member.health == Health::sound && !member.quarantined && !member.instance) {
    if (auto failure = start(state, federate, running_type(state, federate), {}, member.instance))
      state.mark_broken(federate, member.floor, *failure);
  }
  load_logged_state(state, federate);
}

std::optional<history::NewCode> name_own_code(State& state, std::uint32_t federate) {
  history::NewCode note{federate, own_code(state, federate), state.is_blank[federate]};
  Facts& known = state.state_facts[state.spec.federates[federate].type];
  const std::span<const Fact> own = about_state(facts_of(own_type(state, federate)));
  // A state may still hold an enumerator that the code has dropped.
  if (!std::ranges::includes(known, own))
    note.state_facts = known = with_other_subjects({own.begin(), own.end()}, known);
  const bool is_news = state.released.erase(federate) > 0 || !note.state_facts.empty();
  if (std::exchange(state.made_by[federate], note.code) == note.code && !is_news) return std::nullopt;
  return note;
}

}  // namespace tw::order
