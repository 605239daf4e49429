#include "old_formats/edition.hpp"

#include "order/binding.hpp"

namespace tw::old_formats {
namespace {

bool names_no_module(const history::Stretch& stretch) {
  return stretch.binding && stretch.binding->module == unknown_code;
}

/// Its params are stated even if only its maxwait has changed.
void keep_module(history::NewSettings& settings, const order::State& state) {
  const history::Binding& last = state.schedules[settings.federate].last();
  const Bytes& planned = state.spec.federates[settings.federate].params;
  std::erase_if(settings.stretches, [&](const history::Stretch& stretch) {
    return names_no_module(stretch) && stretch.binding->params_or(planned) == last.params_or(planned);
  });
  for (history::Stretch& stretch : settings.stretches) {
    if (names_no_module(stretch)) stretch.binding->module = last.module;
  }
}

history::NewSettings unchanged(std::uint32_t federate, std::uint64_t version, const order::State& state) {
  const auto& own = state.own_settings[federate];
  return {federate, version, state.maxwait_of(federate),
          own ? own->latest_start : state.spec.federates[federate].latest_start};
}

}  // namespace

void name_modules(std::vector<history::NewSettings>& settings, std::uint64_t version,
                  const history::SharedSettings& shared, const order::State& state,
                  const history::ShardSettings& had) {
  for (history::NewSettings& each : settings) keep_module(each, state);
  if (!shared.digests.empty() || shared.modules.empty()) return;  // From format 6 each module has a digest.

  std::map<std::uint32_t, history::NewSettings> all;
  for (history::NewSettings& each : std::exchange(settings, {})) all[each.federate] = std::move(each);
  for (std::uint32_t federate = 0; federate < state.spec.federates.size(); ++federate) {
    const FederateSpec& spec = state.spec.federates[federate];
    const std::string& type = state.spec.types[spec.type].name;
    const CodeId module = module_of(shared.modules, type);
    history::Binding binding = state.schedules[federate].last();
    if (!order::has_schedule(state.spec, spec) || module == unknown_code || module == binding.module ||
        (had.shared && module == module_of(had.shared->modules, type)))
      continue;
    std::vector<history::Stretch>& stretches =
        all.try_emplace(federate, unchanged(federate, version, state)).first->second.stretches;
    if (!stretches.empty()) binding = stretches.back().binding.value_or(binding);
    binding.module = module;
    const bool is_held = had.hold && std::ranges::count(had.hold->federates, federate) > 0;
    stretches = {{version, is_held ? had.hold->from : history::at_once, forever, std::move(binding)}};
  }
  for (auto& [federate, each] : all) settings.push_back(std::move(each));
}

}  // namespace tw::old_formats
