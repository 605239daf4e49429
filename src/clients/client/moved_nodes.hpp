#pragma once

// A node learns a replacement's address only over a link to it, so a directory may give one that is stale.

#include <map>
#include <set>

#include "client/canvass.hpp"

namespace tw::client {

/// The addresses in a cluster file, by the names of their nodes. Empty if the seeds came without names.
using NamedSeeds = std::map<std::string, std::string>;

struct Search {
  std::vector<NodeId> moved;
  /// Each other address that a missing node may have, whether or not it answered there.
  std::map<Address, std::set<NodeId>> elsewhere;
  /// Missing nodes that could have moved with nobody knowing: they have no shards, and so no links, and no
  /// seed has their name.
  std::vector<NodeId> untraceable;
};

/// Looks for the nodes whose errands got no answer. It asks those that did answer and share a shard with one,
/// or have a copy of the shard that decides stops if one has no shards, and the seeds that the directory does
/// not list. The hub takes an address once the node has answered there. Returns the nodes that have moved.
std::vector<NodeId> find_moved_nodes(Hub& hub, const std::vector<Errand>& errands, Duration timeout);

/// Calls every node, and looks for those that do not answer.
Search call_the_roll(Hub& hub, Duration timeout, const NamedSeeds& named = {});

}  // namespace tw::client
