#pragma once

// A change carries on no more records than fit, and in formats 1 and 2 none. A replaced disk lacks the rest.

#include <filesystem>
#include <set>

#include "audit/incident_history.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// Finds the earlier generations that some nodes' folders ought to have, and do not. Calls throw Error.
class LostGenerations {
 public:
  /// If the paths name an earlier generation, nothing is expected of those before it. Nor is any folder
  /// expected of those from `carried_from` on.
  LostGenerations(const std::vector<std::filesystem::path>& paths, std::optional<std::uint32_t> carried_from);

  /// Takes each generation at hand, oldest first. Returns what is lacking, for a person to read.
  std::vector<std::string> add(const audit::Generation& generation, const Plan& plan,
                               const std::vector<Tally>& tallies, Duration kept_for);
  /// Some of what is lacking may be younger than `retention.incidents`.
  [[nodiscard]] bool are_within_retention() const { return have_shards_ && lost_before_ > expired_before_; }

 private:
  std::set<std::string> nodes_;
  bool have_shards_ = false;
  std::uint32_t carried_from_ = 0;
  std::uint32_t current_ = 0;
  std::uint32_t next_ = 0;
  Time lost_before_ = Time::min();
  Time expired_before_ = Time::min();
};

}  // namespace tw::report
