#pragma once

// A cut counts every message that crosses it. But a link sends a packet at each tick whether it carries one
// message or a thousand, and on a small machine packets run out first. This counts what each node really
// pays.

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "plan/units.hpp"

namespace tw::plan {

/// The burden of each node, in packets a second, as units move between them.
class Burdens {
 public:
  /// A node's load beyond `most_load` weighs much more. `units` must outlive this.
  Burdens(const Units& units, std::vector<NodeId> node_of, std::uint32_t nodes, double most_load);

  /// Moves single units for as long as that lowers the strain.
  void ease();
  /// Gives each idle node the unit whose move strains the others least.
  void employ_idle_nodes();

  [[nodiscard]] const std::vector<NodeId>& node_of() const { return node_of_; }
  [[nodiscard]] double of(NodeId node) const;

 private:
  struct Node {
    double load = 0;
    double packets = 0;
    std::size_t units = 0;
  };
  /// How many arcs of each rate it has. The fastest decides.
  using Link = boost::container::flat_map<double, std::uint32_t>;

  /// Returns the change in the strain, which grows with the cube of each burden so that the worst count most.
  double move(UnitId unit, NodeId to);
  double try_move(UnitId unit, NodeId to);
  /// The two halves of a move.
  double lift(UnitId unit);
  double put(UnitId unit, NodeId node);
  double count(const Arc& arc, bool add);
  double change(NodeId node, double load, double packets);
  [[nodiscard]] std::vector<NodeId> neighbouring_nodes(UnitId unit) const;

  const Units& units_;
  std::vector<NodeId> node_of_;
  double most_load_;
  Lists arcs_of_;
  std::vector<Node> nodes_;
  boost::unordered_flat_map<Pair, Link> links_;
};

}  // namespace tw::plan
