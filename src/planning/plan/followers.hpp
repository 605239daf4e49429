#pragma once

#include "base/ids.hpp"
#include "model/cluster.hpp"

namespace tw::plan {

/// The nodes that hold the other copies of the shards that one node leads. Where there is no room for three
/// copies they are one node, and where there is none for two they are the leader.
struct Followers {
  NodeId after = 0;
  NodeId before = 0;
};

/// By NodeId. They are its neighbours in a ring of the nodes, which costs each node only two peers. Where
/// racks or sites forbid that, they are the nearest that may be, among those that follow the fewest.
std::vector<Followers> choose_followers(const Cluster& cluster);

/// The most copies of a shard, up to three, that the racks and sites have room for.
std::size_t room_for_copies(const Cluster& cluster);

}  // namespace tw::plan
