#include "order/applied_code.hpp"

#include "base/replaced_code.hpp"

namespace tw::order {

Applied find_applied(const State& state, const history::AppliedCode& code) {
  Applied applied;
  if (state.codes == nullptr || code.replaced.empty()) return applied;
  const auto find = [&](const std::vector<history::TypeCode>& types, const abi::TypeInfo& planned) {
    const auto entry = std::ranges::find(types, planned.name, &history::TypeCode::type);
    if (entry == types.end() ||
        !is_replaced(state.codes->own(planned.name), code.replaced, std::span{&entry->code, 1}))
      return AppliedType{};
    const abi::Catalog* catalog = state.codes->find_for_new_steps(entry->code);
    const abi::Type* type = catalog == nullptr ? nullptr : catalog->find(planned.name);
    if (type != nullptr && same_interface(type->info(), planned)) return AppliedType{entry->code, type};
    applied.lacking = entry->code;
    return AppliedType{};
  };
  for (const abi::TypeInfo& planned : state.spec.types) applied.types.push_back(find(code.types, planned));
  for (std::uint32_t federate = 0; federate < state.members.size() && !code.tried_on.empty(); ++federate) {
    const Member& member = state.members[federate];
    if (std::ranges::binary_search(code.tried_on, member.id))
      applied.tried[federate] = find(code.tried, *member.type->info);
  }
  if (applied.tried.empty() && std::ranges::none_of(applied.types, &AppliedType::type)) applied.types.clear();
  return applied;
}

void follow_applied(State& state, const history::ShardSettings& settings) {
  if (!settings.shared || settings.shared->code.replaced.empty()) return;
  state.applied = find_applied(state, settings.shared->code);
  // A follower may have tried these with other code.
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    if (state.logged[federate]) destroy(state.members[federate].id, state.members[federate].instance);
  }
}

const AppliedType* applied_to(const State& state, std::uint32_t federate) {
  const Applied& applied = state.applied;
  const FederateSpec& spec = state.spec.federates[federate];
  if (applied.types.empty() || spec.command_period > Duration{}) return nullptr;
  const auto tried = applied.tried.find(federate);
  const AppliedType& found = tried == applied.tried.end() ? applied.types[spec.type] : tried->second;
  return found.type == nullptr ? nullptr : &found;
}

}  // namespace tw::order
