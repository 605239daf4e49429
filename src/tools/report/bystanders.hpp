#pragma once

#include <vector>

#include "audit/graph.hpp"
#include "report/run_record.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// Says when a federate stands by while a node fails: none of its own machine's federates ran on that node.
///
/// Its machine is itself and, going upstream, each sender that feeds nothing else, or that has the same index
/// in a bank of the same size.
class Bystanders {
 public:
  /// All three outlive this.
  Bystanders(const audit::Graph& graph, const std::vector<Tally>& tallies,
             const std::vector<NodeFault>& faults);

  /// The faults that it stood by, and the 2 s after each, less any time when another fault struck it.
  [[nodiscard]] Spans spans(FederateId federate) const;

 private:
  [[nodiscard]] std::vector<FederateId> machine(FederateId federate) const;

  const audit::Graph& graph_;
  const std::vector<Tally>& tallies_;
  const std::vector<NodeFault>& faults_;
  std::vector<std::uint32_t> bank_sizes_;
  std::vector<bool> shared_;  // It feeds several federates.
};

}  // namespace tw::report
