#pragma once

#include "apply/deployment.hpp"
#include "health/trial.hpp"
#include "operate/drain.hpp"

namespace tw::apply {

/// Judges new code by surveys of the running nodes.
class SurveyWatch final : public HarmWatch {
 public:
  /// The first three outlive this. A `trial` is made long enough to see a device starve.
  SurveyWatch(client::Operator& federation, const Plan& plan, const client::Survey& before, Duration trial,
              operate::Progress progress);

  Duration length(const std::vector<FederateId>& witnesses) override;
  std::optional<std::string> watch(const std::string& what, const std::vector<FederateId>& witnesses,
                                   Time from) override;
  void release_casualties() override;
  std::optional<std::string> find_failure(const std::vector<FederateId>& federates, Time from) override;

 private:
  client::Operator& federation_;
  const Plan& plan_;
  const client::Survey& before_;
  health::FederateName names_;
  health::Trial judge_;
  std::chrono::steady_clock::time_point made_at_ = std::chrono::steady_clock::now();
  Duration trial_;
  operate::Progress progress_;
};

}  // namespace tw::apply
