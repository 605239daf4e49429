#include "protocol/directory.hpp"

#include <algorithm>

namespace tw::protocol {
namespace {

void require_fit(const Overview& overview, const NodeChanges& changes) {
  std::size_t count = overview.nodes.size();
  for (const NodeChanges::Node& node : changes.nodes) {
    if (node.id > count) throw DecodeError("the list of nodes has a gap");
    if (node.id == count) ++count;
  }
  const auto is_unknown = [count](NodeId node) { return node >= count; };
  for (const ShardHomes& shard : changes.shards) {
    if (shard.shard >= overview.shards.size() ||
        shard.homes.size() != overview.shards[shard.shard].copies.size() ||
        std::ranges::any_of(shard.all(), is_unknown))
      throw DecodeError("a shard is on no known node");
  }
}

}  // namespace

void Overview::take(const NodeChanges& changes) {
  if (changes.version < nodes_version) return;
  require_fit(*this, changes);
  nodes_version = changes.version;
  for (const auto& [id, entry] : changes.nodes)
    (id < nodes.size() ? nodes[id] : nodes.emplace_back()) = entry;
  for (const ShardHomes& moved : changes.shards) {
    ShardEntry& shard = shards[moved.shard];
    std::ranges::copy(moved.homes, shard.copies.begin());  // A client's other threads may read its size.
    shard.spares = moved.spares;
    shard.spares.insert(shard.spares.end(), moved.former.begin(), moved.former.end());
  }
}

}  // namespace tw::protocol
