#pragma once

// The part of `apply` that adds and retires nodes. Only the decider's one record makes that happen, so it may
// die at any moment.

#include "apply/coordinator.hpp"
#include "apply/node_edit.hpp"
#include "client/operator.hpp"

namespace tw::cli {

/// Throws Unavailable.
NodeList nodes_in_force(apply::Coordinator& coordinator);

class NodeChange {
 public:
  /// `federation` is the one that `stored` was planned for. All but that and `filed` outlive this. Throws
  /// Unavailable.
  NodeChange(client::Operator& nodes, apply::Coordinator& coordinator, const Plan& stored,
             const Federation& federation, const Cluster& filed);

  [[nodiscard]] const apply::NodeEdit& edit() const { return edit_; }
  /// Decides the edit, and waits while copies move, until none has got further for that long.
  apply::Outcome make(Duration patience);

 private:
  std::vector<ShardId> await_moves(Duration patience);

  client::Operator& nodes_;
  apply::Coordinator& coordinator_;
  apply::NodeEdit edit_;
};

/// They are no obstacle, since the operator's host may reach a node by another name or through a proxy.
void remark_on_other_addresses(const Cluster& filed, const client::Survey& survey);

/// For one that is not in force.
std::string describe_node_outcome(const apply::Outcome& outcome);

}  // namespace tw::cli
