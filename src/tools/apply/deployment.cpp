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
    constexpr Duration to_decide = std::chrono::seconds{20};
    const history::AppliedCode trial = code_.trial(watch_.longest() + to_decide);
    if (!trial.tried_on.empty()) {
      if (Outcome tried = decide(earlier_, trial, {}, {}); !is_decided(tried)) return tried;
      if (auto harm = watch_.watch(fmt::format("{} members", trial.tried_on.size())))
        return go_back(*harm, {});
    }
    Outcome outcome = decide(deployment_.wanted, code_.after(), code_.changing(), deployment_.backlog);
    if (outcome.kind == Outcome::Kind::unavailable && !trial.tried_on.empty())
      outcome.version = decide(earlier_, code_.before(), {}, {}).version;
    if (!is_decided(outcome)) return outcome;
    const std::optional<std::string> harm = watch_.watch("all");
    return harm ? go_back(*harm, code_.changing()) : outcome;
  }

 private:
  Outcome decide(const Plan& settings, history::AppliedCode code, const std::vector<FederateId>& changing,
                 const std::vector<std::string>& backlog) {
    if (edition_.version != version_) {
      std::optional<history::Edition> read = coordinator_.read_edition();
      if (!read)
        return {Outcome::Kind::unavailable, "the shard that decides settings has no leader within reach",
                version_};
      if (read->version != version_)
        return {Outcome::Kind::refused, "another apply has come in between", read->version};
      edition_ = std::move(*read);
    }
    Edit edit{deployment_.stored, edition_, settings, backlog};
    edit.set_code(deployment_.stored, std::move(code), changing);
    Outcome outcome = coordinator_.apply(edit, author_);
    if (is_decided(outcome)) version_ = outcome.version;
    return outcome;
  }

  Outcome go_back(const std::string& harm, const std::vector<FederateId>& changing) {
    Outcome outcome = decide(earlier_, code_.before(), changing, {});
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
};

}  // namespace

Outcome deploy(const Deployment& deployment, Coordinator& coordinator, HarmWatch& watch,
               std::uint64_t author) {
  return Steps{deployment, coordinator, watch, author}.run();
}

}  // namespace tw::apply
