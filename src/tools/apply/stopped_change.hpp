#pragma once

// `apply --stop`. It tries the change on the running nodes' data, gives each the order, and stops the
// federation. The nodes do the rest by themselves (see change/order.hpp), so this may die at any moment.

#include "apply/coordinator.hpp"
#include "apply/shipping.hpp"
#include "change/order.hpp"
#include "client/stop.hpp"
#include "config/load.hpp"

namespace tw::apply {

class StoppedChange {
 public:
  /// The first three outlive this. `file` is the federation file.
  StoppedChange(const client::Survey& survey, const Nodes& nodes, const config::Prepared& after,
                change::Drops drops);

  /// Changes nothing, but has each node set its room aside for a moment. A node that is out of reach is among
  /// the obstacles.
  change::Review foresee();
  /// After that has passed. Returns once the nodes have a verdict. If they have made the change, `review`
  /// then tells what it really kept and dropped.
  Outcome make(client::StopOptions stop, change::Review& review);

 private:
  /// Gives each node the order. Returns their objections.
  [[nodiscard]] std::vector<std::string> prepare(const client::StopOptions& stop) const;
  /// Returns the objections.
  [[nodiscard]] std::vector<std::string> hold_room() const;
  [[nodiscard]] Outcome await_verdict(change::Review& review) const;

  const client::Survey& survey_;
  const Nodes& nodes_;
  const config::Prepared& after_;
  change::Order order_;
  // As foreseen.
  std::set<FederateId> needed_ports_;
  std::map<std::string, change::RoomNeeded> rooms_;
  Time last_common_tag_ = history::at_once;
};

}  // namespace tw::apply
