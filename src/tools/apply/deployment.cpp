#include "apply/deployment.hpp"

#include <fmt/core.h>

#include "change/live_settings.hpp"

namespace tw::apply {
namespace {

bool is_decided(const Outcome& outcome) {
  return outcome.kind == Outcome::Kind::in_force || outcome.kind == Outcome::Kind::decided;
}

class Steps {
 public:
  Steps(const Deployment& deployment, Coordinator& coordinator, HarmWatch& watch, std::uint64_t author)
      : deployment_(deployment), coordinator_(coordinator), watch_(watch), author_(author) {}

  Outcome run() {
    const history::AppliedCode trial = make_trial();
    if (!trial.tried_on.empty()) {
      if (std::optional<Outcome> refusal = find_absent_holder()) return *refusal;
      const auto try_it = [&] { return decide(earlier_, trial); };
      if (Outcome tried = try_it(); !is_decided(tried)) return tried;
      if (auto harm = watch_.watch(fmt::format("{} members", trial.tried_on.size()), trial.tried_on, try_it))
        return go_back(*harm, {});
    }
    history::AppliedCode watched = code_.after();
    watched.trial_lasts = trial.trial_lasts;
    Outcome outcome = decide(deployment_.wanted, watched, {.changing = code_.changing()});
    if (outcome.kind == Outcome::Kind::unavailable && !trial.tried_on.empty())
      return end_first_stage(outcome.reason);
    if (!is_decided(outcome)) return outcome;
    // Only backups wait for this stage to end, and none can be made while a shard is out of reach.
    const auto tell = [&](const history::AppliedCode& code) {
      if (all_have_heard_) decide(deployment_.wanted, code);
    };
    if (const auto harm = watch_.watch("all", code_.later_witnesses(), [&] { tell(watched); }))
      return go_back(*harm, code_.changing());
    if (!deployment_.backlog.empty()) return give_backlog(outcome.from);
    tell(code_.after());
    outcome.version = version_;
    return outcome;
  }

 private:
  struct Reach {
    std::vector<FederateId> changing;
    std::vector<std::string> backlog;
    bool withdraws;
  };

  [[nodiscard]] history::AppliedCode make_trial() const {
    constexpr Duration to_decide = std::chrono::seconds{20};
    history::AppliedCode trial =
        code_.trial(std::min(watch_.longest(), HarmWatch::between_renewals) + to_decide);
    for (const FederateId id : trial.tried_on) {
      const auto [shard, federate] = earlier_.placements[id];
      const Bytes& earlier = earlier_.shards[shard].federates[federate].params;
      const Bytes& params = deployment_.wanted.shards[shard].federates[federate].params;
      if (params != earlier) trial.tried_params.push_back({id, params, earlier});
    }
    return trial;
  }

  /// So that no member runs code which could not go on to the others.
  std::optional<Outcome> find_absent_holder() {
    Edit edit{deployment_.stored, edition_, deployment_.wanted};
    edit.set_code(deployment_.stored, code_.after(), code_.changing());
    return coordinator_.find_absent_holder(edit);
  }

  /// Some members have run the code, so it cannot be said that nothing has changed.
  Outcome end_first_stage(const std::string& reason) {
    Outcome outcome = decide(earlier_, code_.before());
    if (!is_decided(outcome))
      return {Outcome::Kind::unknown,
              fmt::format("a few members have the new code until its trial lapses, and {}", reason),
              version_};
    outcome.kind = Outcome::Kind::went_back;
    outcome.reason = reason;
    outcome.did_harm = false;
    return outcome;
  }

  Outcome give_backlog(std::optional<Time> common_tag) {
    Outcome outcome = decide(deployment_.wanted, code_.after(), {.backlog = deployment_.backlog});
    outcome.from = common_tag;
    if (is_decided(outcome)) return outcome;
    return {Outcome::Kind::unknown,
            "the new code is in force, but giving it the backlog failed: " + outcome.reason, version_};
  }

  Outcome decide(const Plan& settings, history::AppliedCode code, const Reach& reach = {}) {
    if (edition_.version != version_) {
      std::optional<history::Edition> read = coordinator_.read_edition();
      if (!read)
        return {Outcome::Kind::unavailable, "the shard that decides settings has no leader within reach",
                version_};
      if (read->version != version_)
        return {Outcome::Kind::refused, "another apply has come in between", read->version};
      edition_ = std::move(*read);
    }
    Edit edit{deployment_.stored, edition_, settings, reach.backlog};
    edit.set_code(deployment_.stored, std::move(code), reach.changing);
    if (reach.withdraws) edit.withdraw();
    Outcome outcome = coordinator_.apply(edit, author_);
    if (is_decided(outcome)) version_ = outcome.version;
    all_have_heard_ = outcome.kind == Outcome::Kind::in_force;
    return outcome;
  }

  Outcome go_back(const std::string& harm, const std::vector<FederateId>& changing) {
    Outcome outcome = decide(earlier_, code_.before(), {.changing = changing, .withdraws = true});
    if (!is_decided(outcome))
      return {Outcome::Kind::unknown,
              fmt::format("the new code did harm ({}), and going back failed: {}", harm, outcome.reason),
              version_};
    watch_.release_casualties();
    outcome.kind = Outcome::Kind::went_back;
    outcome.reason = harm;
    return outcome;
  }

  const Deployment& deployment_;
  const CodeEdit& code_ = deployment_.code;
  Coordinator& coordinator_;
  HarmWatch& watch_;
  std::uint64_t author_;
  Plan earlier_ = change::with_edition(deployment_.stored, deployment_.in_force);
  history::Edition edition_ = deployment_.in_force;  // The last that was read.
  std::uint64_t version_ = edition_.version;         // The last that was decided.
  bool all_have_heard_ = false;
};

}  // namespace

Outcome deploy(const Deployment& deployment, Coordinator& coordinator, HarmWatch& watch,
               std::uint64_t author) {
  return Steps{deployment, coordinator, watch, author}.run();
}

}  // namespace tw::apply
