#pragma once

#include "client/operator.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// Follows a few federates on trial until each has made a step in it. Code that has not run does no harm, so
/// a trial counts only from then.
class FirstSteps {
 public:
  /// `federation` and `plan` outlive this.
  FirstSteps(client::Operator& federation, const Plan& plan, const std::vector<FederateId>& federates);

  /// How far into a trial that begins a lead time from now their last first step is foreseen.
  Duration foresee();
  /// Asks their leaders. None is awaited that has no step in sight.
  bool are_awaited(const client::Survey& survey, Time from);
  /// One whose step was too far off to wait for, or is still awaited.
  [[nodiscard]] std::optional<std::string> untried() const;

 private:
  struct Witness {
    const FederateSpec* spec = nullptr;
    Placement place;
    Tag step = Tag::never();  // The first that it was seen to have in the trial.
  };

  std::optional<protocol::Explanation> ask_about(const Witness& witness);
  bool is_awaited(Witness& witness, Time from);

  client::Operator& federation_;
  std::vector<Witness> awaited_;
  std::optional<std::string> too_far_off_;
};

}  // namespace tw::apply
