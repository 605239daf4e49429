#include "apply/first_steps.hpp"

#include "health/limits.hpp"

namespace tw::apply {

FirstSteps::FirstSteps(client::Operator& federation, const Plan& plan,
                       const std::vector<FederateId>& federates)
    : federation_(federation) {
  for (const FederateId id : federates) {
    const Placement place = plan.placements[id];
    const ShardSpec& shard = plan.shards[place.shard];
    const FederateSpec& federate = shard.federates[place.federate];
    if (shard.types[federate.type].kind == abi::Kind::federate) awaited_.push_back({federate.name, place});
  }
}

bool FirstSteps::are_awaited(const client::Survey& survey) {
  for (Witness& witness : std::exchange(awaited_, {})) {
    if (survey.shards[witness.place.shard].leader() != nullptr && is_awaited(witness))
      awaited_.push_back(std::move(witness));
  }
  return !awaited_.empty();
}

bool FirstSteps::is_awaited(Witness& witness) {
  const auto replies = federation_.ask_leaders(
      {{witness.place.shard, protocol::Explain{witness.place.federate}}}, health::grace);
  const auto* told = replies.empty() ? nullptr : std::get_if<protocol::Explanation>(&replies.begin()->second);
  if (told == nullptr) return true;
  const protocol::FederateStatus& federate = told->federate;
  const Time now = told->shard.now;
  if (now < Time{}) return true;
  if (!witness.has_code_since) witness.has_code_since = now;
  const bool waits_without_limit =
      federate.holds_event && federate.awaited_count > 0 && federate.maxwait == forever;
  if (federate.quarantine || federate.signed_off || waits_without_limit || told->shard.stop ||
      federate.event == Tag::never() || federate.event > witness.step)
    return false;
  if (federate.event.time > now + health::open_ended_patience) {
    too_far_off_ = witness.name;
    return false;
  }
  if (federate.event.time >= *witness.has_code_since) witness.step = federate.event;
  return true;
}

std::optional<std::string> FirstSteps::untried() const {
  return awaited_.empty() ? too_far_off_ : awaited_.front().name;
}

}  // namespace tw::apply
