#pragma once

// What nodes tell each other about the cluster, and keep in their folders. Addresses are not logged: a node
// states its own, so that it can be found while the shard that keeps the list has no leader.

#include "model/node_map.hpp"

namespace tw {

struct NodeAddress {
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t web_port = 0;
  friend auto operator<=>(const NodeAddress&, const NodeAddress&) = default;

  static NodeAddress of(const NodeSpec& node) { return {node.host, node.port, node.web_port}; }
  void give_to(NodeSpec& node) const;
};

/// Of two for one node, the greater holds.
struct StatedAddress {
  NodeId node = 0;
  std::uint64_t serial = 0;
  NodeAddress address;
  std::vector<NodeAddress> former;  // A cluster file that has one of these is out of date.
  friend auto operator<=>(const StatedAddress&, const StatedAddress&) = default;
};

struct KnownNodes {
  NodeList list;                         // It is committed.
  std::vector<StatedAddress> addresses;  // By node, of those that have moved.

  /// Null if that node has stated none.
  [[nodiscard]] const StatedAddress* address_of(NodeId node) const;
  /// Returns whether any of it was news.
  bool merge(const KnownNodes& other);
  /// An address is taken from the `filed` cluster, unless that lacks the node or is known to be out of date.
  [[nodiscard]] Cluster locate(const Cluster& planned, const Cluster& filed) const;
};

}  // namespace tw
