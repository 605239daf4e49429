#include "apply/survey_watch.hpp"

#include <thread>

#include "apply/first_steps.hpp"
#include "base/text.hpp"
#include "health/limits.hpp"
#include "operate/rolling_restart.hpp"

namespace tw::apply {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration between_surveys = std::chrono::milliseconds{100};
constexpr Duration longest_failover = std::chrono::seconds{10};
constexpr Duration longest_until_first_steps = std::chrono::minutes{1};

std::set<std::string> names_of_ports(const Plan& plan) {
  std::set<std::string> names;
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) {
      if (shard.types[federate.type].kind == abi::Kind::ingress) names.insert(federate.name);
    }
  }
  return names;
}

}  // namespace

SurveyWatch::SurveyWatch(client::Operator& federation, const Plan& plan, const client::Survey& before,
                         Duration trial, operate::Progress progress)
    : federation_(federation),
      plan_(plan),
      before_(before),
      names_(std::bind_front(&client::Operator::federate_name, &federation)),
      judge_(before, names_, names_of_ports(plan)),
      trial_(trial == Duration{} ? trial
                                 : operate::long_enough_to_starve(before, trial, std::chrono::minutes{2})),
      progress_(std::move(progress)) {}

Duration SurveyWatch::length(const std::vector<FederateId>& witnesses) {
  return later_by(FirstSteps{federation_, plan_, witnesses}.foresee(), trial_);
}

std::optional<std::string> SurveyWatch::watch(const std::string& what,
                                              const std::vector<FederateId>& witnesses, Time from) {
  progress_(fmt::format("watching the new code in {} for {}", what, to_text(trial_)));
  const auto began = Clock::now();
  FirstSteps first_steps{federation_, plan_, witnesses};
  std::optional<Clock::time_point> runs_since;
  for (;; std::this_thread::sleep_for(between_surveys)) {
    const auto now = Clock::now();
    const client::Survey survey = federation_.survey();
    if (std::optional<std::string> harm = judge_.harm_in(survey, Clock::now() - made_at_)) return harm;
    if (!runs_since) {
      if (now - began < longest_until_first_steps && first_steps.are_awaited(survey, from)) continue;
      runs_since = now;
      judge_.count_lateness_from(survey, now - made_at_);
    } else if (now - *runs_since >= trial_ && !judge_.is_in_doubt()) {
      if (const auto name = first_steps.untried())
        progress_(
            fmt::format("the trial did not wait for the next step of {}, so watch that yourself", *name));
      return judge_.lateness_in(survey, now - made_at_);
    }
  }
}

std::optional<std::string> SurveyWatch::find_failure(const std::vector<FederateId>& federates, Time from) {
  progress_(fmt::format("the new code is confirmed; watching it in billing for {}", to_text(trial_)));
  for (const auto began = Clock::now();; std::this_thread::sleep_for(between_surveys)) {
    const bool is_last = Clock::now() - began >= trial_;
    const client::Survey survey = federation_.survey();
    for (const FederateId id : federates) {
      const auto [shard, federate] = plan_.placements[id];
      const client::CopyState* leader = survey.shards[shard].leader();
      const client::CopyState* then = before_.shards[shard].leader();
      if (leader == nullptr) continue;
      for (const history::Quarantine& each : leader->status->quarantined) {
        if (each.federate == federate && each.tag.time >= from)
          return fmt::format("{} is in quarantine: {}", spec_of(plan_, id).name, each.reason);
      }
      if (is_last && then != nullptr && std::ranges::binary_search(leader->status->failing_sinks, federate) &&
          !std::ranges::binary_search(then->status->failing_sinks, federate))
        return fmt::format("the sink {} has begun to fail", spec_of(plan_, id).name);
    }
    if (is_last) return std::nullopt;
  }
}

// A federate that has crashed is quarantined only once its shard has a leader again.
void SurveyWatch::release_casualties() {
  const auto end = Clock::now() + longest_failover;
  std::set<std::string> released;
  for (bool is_settled = false; !is_settled && Clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::milliseconds{200});
    const client::Survey survey = federation_.survey();
    is_settled = true;
    std::vector<protocol::FederateEntry> casualties;
    for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
      const client::CopyState* then = before_.shards[shard].leader();
      const client::CopyState* leader = survey.shards[shard].leader();
      is_settled &= leader != nullptr || then == nullptr;
      if (leader == nullptr || then == nullptr) continue;
      for (const history::Quarantine& each : leader->status->quarantined) {
        const std::string name = names_(shard, each.federate);
        if (std::ranges::count(then->status->quarantined, each.federate, &history::Quarantine::federate) ==
                0 &&
            released.insert(name).second)
          casualties.push_back({name, shard, each.federate});
      }
    }
    if (casualties.empty()) continue;
    is_settled = false;
    try {
      for (const client::Operator::Released& each : federation_.release(casualties)) {
        if (each.again)
          progress_(fmt::format("{} is in quarantine again: {}", each.name, each.again->reason));
      }
    } catch (const Unavailable& error) {
      progress_(error.what());
      for (const protocol::FederateEntry& each : casualties) released.erase(each.name);
    }
  }
}

}  // namespace tw::apply
