#pragma once

#include "health/bouts.hpp"
#include "health/harm.hpp"

namespace tw::health {

/// Tells the harm that new code does from the troubles that its hosts would have had anyway.
class Trial {
 public:
  /// By then, lateness that does not let up has become a trouble.
  static constexpr Duration longest_doubt = lasting + 2 * grace;

  /// `before` is from just before the code came, and outlives this. `ports` are the ingress ports' names.
  Trial(const client::Survey& before, FederateName federate_name, std::set<std::string> ports = {});

  /// The code runs from this survey on.
  void count_lateness_from(const client::Survey& survey, Duration age);
  /// `age` is how long ago the code came.
  std::optional<std::string> harm_in(const client::Survey& survey, Duration age);
  /// The last survey showed a stall or lateness that has not yet lasted long enough to count.
  [[nodiscard]] bool is_in_doubt() const { return stall_seen_at_.has_value() || is_late_; }

 private:
  /// A shard's budget or class.
  using Subject = std::tuple<ShardId, Kind, std::string>;

  static std::map<Subject, Work> recent_work(const client::Survey& survey);
  void excuse_waits(Trouble trouble, Duration age);
  [[nodiscard]] bool shows_new_lateness(const client::Survey& survey, Duration age) const;

  const client::Survey& before_;
  FederateName names_;
  std::set<std::string> ports_;
  Verdict excused_;
  std::map<Subject, Work> counted_;  // As they stood at `counted_from_`. Only those that were sound before.
  Duration counted_from_{};
  bool is_late_ = false;
  std::optional<Duration> stall_seen_at_;
  Duration stalled_{};  // In all.
};

}  // namespace tw::health
