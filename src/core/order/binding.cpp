#include "order/binding.hpp"

#include "order/snapshot.hpp"

namespace tw::order {
namespace {

bool runs_code(const Member& member) {
  return member.type->kind == abi::Kind::federate && member.health == Health::sound;
}

FoundType type_in(State& state, std::uint32_t federate, CodeStore::Found found, CodeId module) {
  if (found.catalog == nullptr) return {.is_loading = found.is_loading};
  const abi::TypeInfo& planned = *state.members[federate].type->info;
  const auto [known, is_new] = state.found_types.try_emplace({found.catalog, &planned});
  if (const abi::Type* type = is_new ? found.catalog->find(planned.name) : nullptr;
      type != nullptr && same_interface(type->info(), planned))
    known->second = type;
  if (known->second != nullptr) return {known->second};
  return {.misfit = Failure{.reason = fmt::format("the module {} has no type {} like that of the plan",
                                                  code_name(module), planned.name),
                            .occasion = Occasion::start}};
}

Time next_event_time(const State& state, const Member& member, Time now) {
  if (member.open) return member.open_tag.tag.time;
  if (member.is_leaving()) return member.floor.time;
  Time next = std::min(now, member.vacant ? state.ceiling : member.next_event().time);
  for (const Input& input : member.inputs) next = std::min(next, input.known.time);
  return std::max(next, member.floor.time);
}

}  // namespace

bool has_schedule(const ShardSpec& shard, const FederateSpec& federate) {
  return shard.types[federate.type].kind != abi::Kind::ingress && federate.command_period == Duration{};
}

Time next_time(const State& state, std::uint32_t federate, Time now) {
  const Member& member = state.members[federate];
  // A holder whose port is behind may sign off at any tag that its federates have not passed.
  return member.seated && !member.vacant ? member.floor.time : next_event_time(state, member, now);
}

Time handler_time(const State& state, std::uint32_t federate, Time now) {
  const Member& member = state.members[federate];
  const Time next = next_event_time(state, member, now);
  return member.floor > Tag{next} && member.next_event().time > next ? next + Duration{1} : next;
}

std::vector<CodeId> scheduled_modules(const State& state) {
  std::vector<CodeId> modules;
  const auto add = [&modules](CodeId module) {
    if (module != unknown_code && std::ranges::count(modules, module) == 0) modules.push_back(module);
  };
  for (std::uint32_t federate = 0; federate < state.schedules.size(); ++federate) {
    const history::Schedule& schedule = state.schedules[federate];
    if (schedule.spans.empty() || state.members[federate].type->kind == abi::Kind::federate)
      add(schedule.current.module);
    for (const history::Span& span : schedule.spans) add(span.binding.module);
  }
  std::ranges::sort(modules);
  return modules;
}

FoundType find_type(State& state, std::uint32_t federate, CodeId module) {
  if (state.codes == nullptr || !has_schedule(state.spec, state.spec.federates[federate]))
    return {state.members[federate].type->code};
  return type_in(state, federate, state.codes->find(module), module);
}

std::optional<Failure> start_instance(State& state, std::uint32_t federate, const abi::Type& type,
                                      const history::Binding& binding) {
  Member& member = state.members[federate];
  std::optional<SavedState>& saved = state.logged[federate];
  const Bytes& params = binding.params_or(state.spec.federates[federate].params);
  member.code = &type;
  calls.occasion = Occasion::start;
  std::optional<Failure> failure =
      state.attempt(federate, [&] { member.instance = instantiate(state.spec, federate, type, params); });
  calls.occasion = Occasion::load;
  if (saved && !failure)
    failure = state.attempt(federate, [&] { member.instance->load(saved->bytes, saved->version); });
  calls.occasion = Occasion::other;
  if (failure) destroy(member.id, member.instance);
  if (!failure && !member.type->logs_state) saved.reset();
  return failure;
}

std::optional<Failure> park(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  std::optional<Failure> failure = member.instance ? note_state(state, federate) : std::nullopt;
  if (!failure) destroy(member.id, member.instance);
  state.stood_in.erase(federate);
  return failure;
}

void forget_state(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  if (member.health == Health::sound) destroy(member.id, member.instance);
  state.logged[federate].reset();
  state.stood_in.erase(federate);
}

bool warm_up(State& state, std::uint32_t federate) {
  const Member& member = state.members[federate];
  if (!runs_code(member) || member.quarantined) return true;
  std::optional<Failure> failure;
  if (!member.instance) {
    const history::Binding& current = state.schedules[federate].current;
    const history::Binding& next = binding_at(state, federate, member.next_event().time);
    const bool is_unbound = next.module == unknown_code && state.codes != nullptr;
    const FoundType found =
        find_type(state, federate, is_unbound ? state.codes->first(member.type->info->name) : next.module);
    if (found.type == nullptr) return !found.is_loading;
    if (is_unbound || next != current || binding_at(state, federate, member.floor.time) != current)
      return true;
    failure = start_instance(state, federate, *found.type, current);
  }
  if (!failure && member.type->logs_state) failure = note_state(state, federate);
  if (failure) state.mark_broken(federate, member.floor, *failure);
  return true;
}

void follow(State& state, const history::Switch& note) {
  const std::uint32_t federate = note.federate;
  const Member& member = state.members[federate];
  if (note.afresh) {
    forget_state(state, federate);
  } else if (runs_code(member)) {
    if (!member.type->logs_state && !state.logged[federate]) require_instance(state, federate);
    if (const auto failure = park(state, federate)) state.mark_broken(federate, member.floor, *failure);
  }
  state.schedules[federate].switch_to(note.binding);
}

void learn(State& state, const CodeDigest& digest) {
  if (std::ranges::count(state.digests, digest.code, &CodeDigest::code) > 0) return;
  state.digests.push_back(digest);
  if (state.codes != nullptr) state.codes->expect(digest);
}

std::pair<CodeStore::Found, bool> find_for_replay(CodeStore& codes, CodeId module) {
  const CodeStore::Found stand_in = codes.stand_in_for(module);
  return stand_in.is_missing() ? std::pair{codes.find(module), false} : std::pair{stand_in, true};
}

void require_instance(State& state, std::uint32_t federate) {
  const Member& member = state.members[federate];
  if (member.instance || !runs_code(member)) return;
  const history::Binding& binding = state.schedules[federate].current;
  FoundType found{member.type->code};
  if (state.codes != nullptr) {
    const auto [module, is_stand_in] = find_for_replay(*state.codes, binding.module);
    found = type_in(state, federate, module, binding.module);
    if (is_stand_in) state.stood_in.insert(federate);
  }
  std::optional<Failure> failure = found.misfit;
  if (found.type != nullptr) failure = start_instance(state, federate, *found.type, binding);
  if (found.is_absent()) {
    state.lacking[federate] = binding.module;
    failure = {fmt::format("it has steps to make again with the code {}, but this node lacks that",
                           code_name(binding.module))};
  }
  if (failure) state.mark_broken(federate, member.floor, *failure);
}

bool has_code_of(const State& state, std::uint32_t federate) {
  return state.codes == nullptr ||
         find_for_replay(*state.codes, state.schedules[federate].current.module).first.catalog != nullptr;
}

}  // namespace tw::order
