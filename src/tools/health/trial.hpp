#pragma once

#include "health/harm.hpp"

namespace tw::health {

/// Tells the harm that new code does from the troubles that its hosts would have had anyway.
class Trial {
 public:
  /// `before` is from just before the code came, and outlives this.
  Trial(const client::Survey& before, FederateName federate_name);

  /// `age` is how long ago the code came.
  std::optional<std::string> harm_in(const client::Survey& survey, Duration age);
  /// The last survey showed a stall that has not yet lasted long enough to count.
  [[nodiscard]] bool is_in_doubt() const { return stall_seen_at_.has_value(); }

 private:
  const client::Survey& before_;
  FederateName names_;
  Verdict excused_;
  std::optional<Duration> stall_seen_at_;
  Duration stalled_{};  // In all.
};

}  // namespace tw::health
