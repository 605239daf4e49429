#pragma once

// Copies borrow only the current generation's records, so a replaced disk lacks those from before a change.

#include <filesystem>
#include <set>

#include "report/tally.hpp"

namespace tw::report {

/// Finds the earlier generations that some nodes' folders ought to have, and do not. Calls throw Error.
class LostGenerations {
 public:
  /// If the paths name an earlier generation, nothing is expected of those before it.
  explicit LostGenerations(const std::vector<std::filesystem::path>& paths);

  /// Takes each generation at hand, oldest first. Returns what is lacking, for a person to read.
  std::vector<std::string> add(const std::vector<std::filesystem::path>& paths, const Plan& plan,
                               const std::vector<Tally>& tallies);
  /// Some of what is lacking may be younger than `retention.incidents`.
  [[nodiscard]] bool are_within_retention() const { return lost_before_ > expired_before_; }

 private:
  std::set<std::string> nodes_;
  std::uint32_t current_ = 0;
  std::uint32_t next_ = 0;
  Time lost_before_ = Time::min();
  Time expired_before_ = Time::min();
};

}  // namespace tw::report
