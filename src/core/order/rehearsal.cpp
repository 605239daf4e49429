#include "order/rehearsal.hpp"

#include "order/code.hpp"
#include "order/code_spans.hpp"
#include "order/settings.hpp"
#include "order/snapshot.hpp"
#include "order/stepper.hpp"

namespace tw::order {
namespace {

/// Null if this node cannot run it.
const abi::Type* type_to_rehearse(const State& state, std::uint32_t federate, CodeId code) {
  if (code == own_code(state, federate)) return &own_type(state, federate);
  const abi::TypeInfo& planned = *state.members[federate].type->info;
  const abi::Catalog* catalog = state.codes->find_for_new_steps(code);
  const abi::Type* type = catalog == nullptr ? nullptr : catalog->find(planned.name);
  return type != nullptr && same_interface(type->info(), planned) ? type : nullptr;
}

std::optional<Failure> try_step(State& state, std::uint32_t federate, Tag tag, CodeId code,
                                const SavedState& saved) {
  const abi::Type* type = type_to_rehearse(state, federate, code);
  if (type == nullptr || why_condemned(code)) return Failure{"it cannot run here"};
  Member& member = state.members[federate];
  std::unique_ptr<abi::Instance> real = std::move(member.instance);
  Stepper stepper{state};
  stepper.gather(federate, tag);
  std::optional<Failure> failure = state.attempt(federate, [&] {
    member.instance = instantiate(state.spec, federate, *type, params_at(state, federate, tag.time));
    member.instance->load(saved.bytes, saved.version);
    stepper.react();
    stepper.check_limits();
  });
  destroy(member.id, member.instance);
  member.instance = std::move(real);
  return failure;
}

}  // namespace

bool is_retrying(const State& state, std::uint32_t federate) {
  const auto failed = state.retries.find(federate);
  const Member& member = state.members[federate];
  return failed != state.retries.end() &&
         (member.open ? member.open_tag.tag : member.floor) <= failed->second;
}

Rehearsal rehearse(State& state, std::uint32_t federate, Tag tag) {
  const std::vector<history::CodeSpans> fixes = find_fixes(state, federate, tag.time);
  const CodeId code = code_at(state, federate, tag.time);
  if (fixes.empty() || type_to_rehearse(state, federate, code) == nullptr) return {};
  const SavedState saved = state.logged[federate] ? *state.logged[federate] : save_instance(state, federate);
  std::optional<Failure> failure = try_step(state, federate, tag, code, saved);
  for (auto fix = fixes.begin(); failure; ++fix) {
    if (failure->abandoned || failure->interrupted) return {.harm = std::move(failure)};
    if (fix == fixes.end() || memory_suspect || may_come_from_host({.reason = failure->reason})) break;
    failure = try_step(state, federate, tag, fix->spans.front().code, saved);
    if (!failure) return {.fix = *fix};
  }
  return {};
}

}  // namespace tw::order
