#pragma once

#include "plan/topology.hpp"

namespace tw::plan {

/// What budgets have at stake in each connection. A message that goes to another shard waits for a commit,
/// and so does every budgeted federate after it.
class Stakes {
 public:
  /// `topology` must outlive it.
  Stakes(const Topology& topology, std::span<const std::uint32_t> ranks);

  /// The budgeted federates that wait for it, each counted as one over its budget in seconds. Zero if its
  /// delay is as long as those budgets.
  [[nodiscard]] double of(const Connection& wire) const;

  /// By PhaseId, the most crossings on a path to it whose connections all have a stake. `crosses` is by
  /// ConnectionId. A path does not go round a cycle.
  [[nodiscard]] std::vector<std::uint32_t> crossings_before(const std::vector<bool>& crosses) const;

 private:
  struct Waiting {
    double weight = 0;
    Duration within = forever;  // Of the tightest budget.
  };

  const Topology& topology_;
  std::vector<PhaseId> order_;  // Successors first, except in cycles.
  std::vector<Waiting> waiting_;
};

}  // namespace tw::plan
