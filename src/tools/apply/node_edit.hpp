#pragma once

// How a cluster file differs from the list of nodes in force. It does no I/O.

#include <map>

#include "apply/edit.hpp"
#include "model/node_map.hpp"

namespace tw::apply {

class NodeEdit {
 public:
  /// For some shards, where their leaders have each copy.
  using Holders = std::map<ShardId, std::vector<NodeId>>;

  /// `loads` is the work of leading each shard.
  NodeEdit(const Plan& stored, const NodeList& in_force, const Cluster& filed, std::span<const double> loads,
           const Holders& holders = {});

  /// The next version, or the one in force if there are no differences.
  [[nodiscard]] const NodeList& list() const { return list_; }
  [[nodiscard]] const std::vector<Difference>& differences() const { return differences_; }
  /// Why it cannot be made while the federation runs.
  [[nodiscard]] const std::vector<std::string>& obstacles() const { return obstacles_; }
  /// Those that the list has, which are all whose holders matter to it.
  [[nodiscard]] std::vector<ShardId> shards() const;

 private:
  /// Returns the new nodes.
  std::vector<NodeId> compare(const Cluster& before, const Cluster& filed);
  void find_fixed_copies(const Plan& stored, const Cluster& after);
  void rehome(const ShardHomes& before, const std::vector<NodeId>& homes, const Holders& holders,
              const Cluster& after);

  NodeList list_;
  std::vector<Difference> differences_;
  std::vector<std::string> obstacles_;
};

/// Whether each copy that got a new home has left the place where it was.
bool has_arrived(const ShardHomes& shard, const NodeList& list, std::span<const NodeId> holders);

}  // namespace tw::apply
