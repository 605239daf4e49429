#include "apply/survey_watch.hpp"

#include <thread>

#include "apply/first_steps.hpp"
#include "base/text.hpp"
#include "health/limits.hpp"
#include "operate/rolling_restart.hpp"

namespace tw::apply {
namespace {

constexpr Duration longest_move = std::chrono::seconds{10};
constexpr Duration longest_until_first_steps = std::chrono::minutes{1};

bool has_federates_to_move(const client::ShardState& shard) {
  return shard.leader() != nullptr && shard.leader()->status->code.moving;
}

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
      trial_(operate::long_enough_to_starve(before, trial, std::chrono::minutes{2})),
      progress_(std::move(progress)) {}

Duration SurveyWatch::longest() const {
  return later_by(longest_until_first_steps + health::Trial::longest_doubt, trial_);
}

std::optional<std::string> SurveyWatch::watch(const std::string& what,
                                              const std::vector<FederateId>& witnesses,
                                              const std::function<void()>& renew) {
  using Clock = std::chrono::steady_clock;
  progress_(fmt::format("watching the new code in {} for {}", what, to_text(trial_)));
  const auto began = Clock::now();
  auto renewed_at = began;
  FirstSteps first_steps{federation_, plan_, witnesses};
  std::optional<Clock::time_point> runs_since;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{200})) {
    const auto now = Clock::now();
    if (now - renewed_at >= between_renewals) {
      renewed_at = now;
      renew();
    }
    const client::Survey survey = federation_.survey();
    if (std::optional<std::string> harm = judge_.harm_in(survey, Clock::now() - made_at_)) return harm;
    if (now - began < longest_move && std::ranges::any_of(survey.shards, has_federates_to_move)) {
      runs_since.reset();
    } else if (!runs_since) {
      if (now - began < longest_until_first_steps && first_steps.are_awaited(survey)) continue;
      runs_since = Clock::now();
      judge_.count_lateness_from(survey, now - made_at_);
    } else if (now - *runs_since >= trial_ && !judge_.is_in_doubt()) {
      if (const auto name = first_steps.untried())
        progress_(
            fmt::format("the trial did not wait for the next step of {}, so watch that yourself", *name));
      return std::nullopt;
    }
  }
}

// A federate that has crashed is quarantined only once its shard has a leader again.
void SurveyWatch::release_casualties() {
  const auto end = std::chrono::steady_clock::now() + longest_move;
  std::set<std::string> released;
  for (bool is_settled = false; !is_settled && std::chrono::steady_clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::milliseconds{200});
    const client::Survey survey = federation_.survey();
    is_settled = std::ranges::none_of(survey.shards, has_federates_to_move);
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

std::optional<std::string> await_code(client::Operator& federation) {
  const auto end = std::chrono::steady_clock::now() + longest_move;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{50})) {
    const client::Survey survey = federation.survey();
    for (const client::ShardState& shard : survey.shards) {
      if (shard.leader() != nullptr && shard.leader()->has_unfit_code())
        return shard.leader()->status->code.refusal;
    }
    if (std::ranges::none_of(survey.shards, has_federates_to_move) || std::chrono::steady_clock::now() >= end)
      return std::nullopt;
  }
}

}  // namespace tw::apply
