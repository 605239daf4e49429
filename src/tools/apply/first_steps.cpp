#include "apply/first_steps.hpp"

#include "apply/draft.hpp"
#include "health/limits.hpp"

namespace tw::apply {

FirstSteps::FirstSteps(client::Operator& federation, const Plan& plan,
                       const std::vector<FederateId>& federates)
    : federation_(federation) {
  for (const FederateId id : federates) {
    const Placement place = plan.placements[id];
    const ShardSpec& shard = plan.shards[place.shard];
    const FederateSpec& federate = shard.federates[place.federate];
    if (shard.types[federate.type].kind == abi::Kind::federate) awaited_.push_back({&federate, place});
  }
}

std::optional<protocol::Explanation> FirstSteps::ask_about(const Witness& witness) {
  auto replies = federation_.ask_leaders({{witness.place.shard, protocol::Explain{witness.place.federate}}},
                                         health::grace);
  auto* told = replies.empty() ? nullptr : std::get_if<protocol::Explanation>(&replies.begin()->second);
  return told == nullptr ? std::nullopt : std::optional{std::move(*told)};
}

Duration FirstSteps::foresee() {
  // Asking the others and deciding take a while too, and a tick that falls due meanwhile is not in the trial.
  constexpr Duration leeway = lead_time / 2;
  Duration longest{};
  for (const Witness& witness : awaited_) {
    const std::optional<protocol::Explanation> told = ask_about(witness);
    if (!told || told->federate.event == Tag::never()) continue;
    Duration wait = told->federate.event.time - (told->shard.now + lead_time);
    if (wait < leeway) {
      Duration period = forever;
      for (const TimerSpec& timer : witness.spec->timers) {
        if (timer.period > Duration{}) period = std::min(period, timer.period);
      }
      if (period <= health::open_ended_patience) wait = std::max(wait, Duration{}) + period;
    }
    if (wait <= health::open_ended_patience + leeway) longest = std::max(longest, wait);
  }
  return longest;
}

bool FirstSteps::are_awaited(const client::Survey& survey, Time from) {
  for (Witness& witness : std::exchange(awaited_, {})) {
    if (survey.shards[witness.place.shard].leader() != nullptr && is_awaited(witness, from))
      awaited_.push_back(witness);
  }
  return !awaited_.empty();
}

bool FirstSteps::is_awaited(Witness& witness, Time from) {
  const std::optional<protocol::Explanation> told = ask_about(witness);
  if (!told) return true;
  const protocol::FederateStatus& federate = told->federate;
  const Time now = told->shard.now;
  if (now < Time{}) return true;
  const bool waits_without_limit =
      federate.holds_event && federate.awaited_count > 0 && federate.maxwait == forever;
  if (federate.quarantine || federate.signed_off || waits_without_limit || told->shard.stop ||
      federate.event == Tag::never() || federate.event > witness.step)
    return false;
  if (federate.event.time > now + health::open_ended_patience) {
    too_far_off_ = witness.spec->name;
    return false;
  }
  if (federate.event.time >= from) witness.step = federate.event;
  return true;
}

std::optional<std::string> FirstSteps::untried() const {
  return awaited_.empty() ? too_far_off_ : awaited_.front().spec->name;
}

}  // namespace tw::apply
