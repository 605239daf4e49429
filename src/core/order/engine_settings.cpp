// The engine's part in live settings.

#include "order/engine.hpp"
#include "order/settings.hpp"

namespace tw::order {

void Engine::adopt(const history::NewSettings& settings) {
  const std::uint32_t federate = settings.federate;
  Member& member = state_.members[federate];
  states_.save(federate);  // Its unsaved steps could not be made again under other settings.
  recorder_.note(settings);
  const Duration before = member.patience();
  order::adopt(state_, settings);
  member.shift = settings.maxwait.share_of(recorder_.shift());
  if (member.patience() < before) member.lowered.lower(member.floor, before, recorder_.logged_time());
  agenda_[federate] = true;
}

void Engine::hold_for_settings(const history::SettingsHold& hold) {
  settings_hold_ = hold.from;
  for (const std::uint32_t federate : hold.federates) state_.members.at(federate).awaits_settings = true;
}

void Engine::end_hold(const history::SettingsHold& hold) {
  for (const std::uint32_t federate : hold.federates) {
    state_.members[federate].awaits_settings = false;
    agenda_[federate] = true;
  }
}

bool Engine::may_begin(std::uint32_t federate, Tag first) {
  const Member& member = state_.members[federate];
  return !member.quarantined && !(member.awaits_settings && first.time >= settings_hold_) &&
         binder_.can_begin(federate, first);
}

}  // namespace tw::order
