#pragma once

#include "apply/deployment.hpp"
#include "health/harm.hpp"
#include "operate/drain.hpp"

namespace tw::apply {

/// Judges new code as a rolling restart does, by the troubles that were not there `before`.
class SurveyWatch final : public HarmWatch {
 public:
  /// `federation` and `before` outlive this. A `trial` is made long enough to see a device starve.
  SurveyWatch(client::Operator& federation, const client::Survey& before, Duration trial,
              operate::Progress progress);

  std::optional<std::string> watch(const std::string& what) override;
  [[nodiscard]] Duration longest() const override;
  void release_casualties() override;

 private:
  [[nodiscard]] std::optional<std::string> harm_in(const client::Survey& survey) const;

  client::Operator& federation_;
  const client::Survey& before_;
  health::FederateName names_;
  health::Verdict verdict_;
  Duration trial_;
  operate::Progress progress_;
};

}  // namespace tw::apply
