#pragma once

#include <map>
#include <vector>

#include "report/paths.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// Tells from the history at which tags a member of a budget owed work: those that it ran, and those at which
/// it or a federate on its path had an event and did not run it. A federate that ran a tag and wrote nothing
/// leaves nothing owed.
class Owed {
 public:
  /// The first two outlive this.
  Owed(const audit::Graph& graph, const std::vector<Tally>& tallies, Span measured)
      : graph_(graph), tallies_(tallies), measured_(measured) {}

  /// In ascending order.
  std::vector<Time> by(FederateId member);
  /// Those of them at which it ran with all its messages, and wrote nothing.
  std::vector<Time> silent_steps(FederateId member);
  /// Of the paths that `by` has followed.
  [[nodiscard]] Duration longest_delay() const { return longest_delay_; }

 private:
  using Times = std::vector<Time>;

  // These give tags as they would reach the member.
  [[nodiscard]] Span lifetime(const Lead& lead) const;
  [[nodiscard]] Times steps(const Lead& lead) const;
  [[nodiscard]] Times ticks(const Lead& lead) const;
  const Times& undone(const Lead& lead);

  [[nodiscard]] const Tally& tally_of(FederateId id) const { return tallies_[graph_.shard(id).id]; }

  const audit::Graph& graph_;
  const std::vector<Tally>& tallies_;
  Span measured_;
  std::map<Lead, Times> undone_;
  Duration longest_delay_{};
};

}  // namespace tw::report
