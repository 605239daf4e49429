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

bool Engine::prepare_to_begin(std::uint32_t federate, Tag first) {
  const Member& member = state_.members[federate];
  const auto may_run = [&member] { return !member.quarantined && !member.awaits_code; };
  if (member.may_change_code && may_run()) prepare_(federate, first);
  return may_run() && !(member.awaits_settings && first.time >= settings_hold_);
}

bool Engine::take_params(std::uint32_t federate, Tag tag) {
  if (!has_due_params(state_, federate, tag.time)) return true;
  states_.save(federate);
  if (state_.members[federate].quarantined) return false;
  const std::optional<Failure> failure = take_due_params(state_, federate, tag.time);
  if (state_.voids(federate, failure)) return false;
  if (failure) quarantine(federate, tag, *failure);
  return !failure;
}

}  // namespace tw::order
