#pragma once

#include "health/bouts.hpp"
#include "health/harm.hpp"

namespace tw::health {

/// Tells the harm that new code does from the troubles that its hosts would have had anyway.
class Trial {
 public:
  /// `before` is from just before the code came, and outlives this. `ports` are the ingress ports' names.
  Trial(const client::Survey& before, FederateName federate_name, std::set<std::string> ports = {});

  /// The code runs from this survey on.
  void count_lateness_from(const client::Survey& survey, Duration age);
  /// `age` is how long ago the code came.
  std::optional<std::string> harm_in(const client::Survey& survey, Duration age);
  /// The last survey showed a stall that has not yet lasted long enough to count.
  [[nodiscard]] bool is_in_doubt() const { return stall_seen_at_.has_value(); }
  /// For the end of a trial, which is too short for lateness to become a trouble: much of some work is late.
  [[nodiscard]] std::optional<std::string> lateness_in(const client::Survey& survey, Duration age) const;

 private:
  /// A shard's budget or class.
  using Subject = std::tuple<ShardId, Kind, std::string>;

  static std::map<Subject, Work> recent_work(const client::Survey& survey);
  void excuse_waits(Trouble trouble, Duration age);

  const client::Survey& before_;
  FederateName names_;
  std::set<std::string> ports_;
  Verdict excused_;
  std::map<Subject, Work> counted_;  // As they stood at `counted_from_`. Only those that were sound before.
  Duration counted_from_{};
  std::optional<Duration> stall_seen_at_;
  Duration stalled_{};  // In all.
};

}  // namespace tw::health
