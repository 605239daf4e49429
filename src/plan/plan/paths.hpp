#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "plan/slack.hpp"

namespace tw::plan {

/// The chain of successors that sets a phase's latest start.
struct Path {
  PhaseId first = none;
  PhaseId closing = none;  // Where the last few federates begin, which are named however long it is.
  std::uint32_t federates = 1;
  FederateId last = 0;          // The one with the limit.
  std::uint32_t budget = none;  // Or else the limit is an explicit wait.
  Duration limit{};
  std::uint32_t hops = 0;
  Duration crossings{};  // What the hops take.
  Duration margins{};
  Duration costs{};
  Duration way_in{};  // From a client to its first federate.
  Duration delays{};
};

/// Explains latest starts. Paths share their ends, so it adds each up only once.
class Paths {
 public:
  /// `slack` must outlive it.
  explicit Paths(const Slack& slack) : slack_(slack), topology_(slack.precedence().topology) {}

  /// The phase is under a budget.
  Path from(PhaseId start);
  /// "a -> b -> c"
  [[nodiscard]] std::string names(const Path& path) const;
  /// What the path takes, such as "2 hops of 4ms + final commit 4ms + reserve 5ms = 17ms".
  [[nodiscard]] std::string sum(const Path& path) const;

 private:
  [[nodiscard]] Path ending_at(PhaseId phase) const;
  /// Puts `phase` in front of the path of its successor.
  [[nodiscard]] Path extend(PhaseId phase, Path path) const;
  [[nodiscard]] std::vector<std::string> names_from(PhaseId phase, std::size_t count) const;

  const Slack& slack_;
  const Topology& topology_;
  boost::unordered_flat_map<PhaseId, Path> known_;
};

}  // namespace tw::plan
