#pragma once

#include "client/operator.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// Follows a few federates that have new code until each has made a step with it. Code that has not run does
/// no harm, so a trial counts only from then.
class FirstSteps {
 public:
  /// `federation` and `plan` outlive this.
  FirstSteps(client::Operator& federation, const Plan& plan, const std::vector<FederateId>& federates);

  /// Asks their leaders. None is awaited that has no step in sight.
  bool are_awaited(const client::Survey& survey);
  /// One whose step was too far off to wait for, or is still awaited.
  [[nodiscard]] std::optional<std::string> untried() const;

 private:
  struct Witness {
    std::string name;
    Placement place;
    std::optional<Time> has_code_since{};
    Tag step = Tag::never();  // The first that it was seen to have from then on.
  };

  bool is_awaited(Witness& witness);

  client::Operator& federation_;
  std::vector<Witness> awaited_;
  std::optional<std::string> too_far_off_;
};

}  // namespace tw::apply
