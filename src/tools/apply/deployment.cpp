#include "apply/deployment.hpp"

#include <fmt/core.h>

namespace tw::apply {
namespace {

std::vector<FederateId> choose_first_members(const Plan& stored, const std::vector<FederateId>& all) {
  constexpr std::size_t of_a_type = 3;
  std::map<std::string_view, std::size_t> counts;
  std::vector<FederateId> members;
  for (const FederateId id : all) {
    if (counts[type_of(stored, id).name]++ < of_a_type) members.push_back(id);
  }
  return members;
}

class Deployment {
 public:
  Deployment(const Edit& edit, Coordinator& coordinator, HarmWatch& watch, std::uint64_t author)
      : edit_(edit), coordinator_(coordinator), watch_(watch), author_(author) {}

  Outcome run(const std::vector<FederateId>& first_members) {
    const bool has_trials = watch_.length({}) > Duration{};
    if (has_trials && !first_members.empty()) {
      // So that no member runs code which could not be confirmed.
      if (auto refusal = coordinator_.find_absent_holder(edit_.confirmation())) return *refusal;
      if (auto end = try_on(first_members, fmt::format("{} members", first_members.size()), first_members))
        return *end;
      if (auto end = try_on(edit_.triable(), "all outside billing", {})) return *end;
    }
    Outcome outcome = decide(edit_.confirmation(last_));
    if (!outcome.is_decided()) return give_up(outcome);
    std::vector<FederateId> untried;
    std::ranges::set_difference(edit_.with_new_code(), edit_.triable(), std::back_inserter(untried));
    if (!has_trials || untried.empty() || !outcome.from) return outcome;
    if (std::optional<std::string> failure = watch_.find_failure(untried, *outcome.from)) {
      outcome.kind = Outcome::Kind::not_running;
      outcome.reason = std::move(*failure);
    }
    return outcome;
  }

 private:
  Outcome decide(const Draft& draft) {
    Outcome outcome = coordinator_.apply(draft, author_);
    if (outcome.is_decided() && draft.changes_anything()) last_ = coordinator_.decided();
    return outcome;
  }

  /// Returns how the deployment has ended, if it has.
  std::optional<Outcome> try_on(const std::vector<FederateId>& members, const std::string& what,
                                const std::vector<FederateId>& witnesses) {
    const Outcome tried = decide(edit_.trial(last_, members, watch_.length(witnesses)));
    if (!tried.is_decided()) return give_up(tried);
    if (const auto harm = watch_.watch(what, witnesses, *tried.from)) return go_back(*harm, true);
    return std::nullopt;
  }

  /// If members have run the code, it cannot be said that nothing has changed.
  Outcome give_up(Outcome failed) {
    if (last_.version == edit_.in_force().version || failed.kind == Outcome::Kind::unknown) return failed;
    if (failed.kind == Outcome::Kind::unavailable) return go_back(failed.reason, false);
    failed.reason += ". The trial of this one ends by itself";
    return failed;
  }

  Outcome go_back(const std::string& reason, bool did_harm) {
    const Time end = last_.shared.trial_until;
    Outcome outcome = decide(edit_.way_back(last_));
    if (!outcome.is_decided()) {
      return {
          Outcome::Kind::unknown,
          fmt::format("the new code is not confirmed ({}), and its trial ends by itself, but going back at "
                      "once failed: {}",
                      reason, outcome.reason),
          last_.version};
    }
    watch_.release_casualties();
    // A shard that has yet to hear of this runs the new code until the trial's end.
    const bool were_behind = !outcome.behind.empty();
    outcome.behind = coordinator_.await_until(outcome.behind, outcome.version, end);
    if (were_behind) watch_.release_casualties();
    return {Outcome::Kind::went_back, reason, outcome.version, std::nullopt, outcome.behind, did_harm};
  }

  const Edit& edit_;
  Coordinator& coordinator_;
  HarmWatch& watch_;
  std::uint64_t author_;
  history::Edition last_ = edit_.in_force();  // That was decided.
};

}  // namespace

Outcome deploy(const Plan& stored, const Edit& edit, Coordinator& coordinator, HarmWatch& watch,
               std::uint64_t author) {
  return Deployment{edit, coordinator, watch, author}.run(choose_first_members(stored, edit.triable()));
}

}  // namespace tw::apply
