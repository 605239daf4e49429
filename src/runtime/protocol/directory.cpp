#include "protocol/frozen/directory.hpp"

#include <algorithm>

#include "tagwarden/codec.hpp"

namespace tw::protocol {
namespace {

void require_fit(const Overview& overview, const NodeChanges& changes) {
  std::size_t count = overview.nodes.size();
  for (const NodeChanges::Node& node : changes.nodes) {
    if (node.id > count) throw DecodeError("the list of nodes has a gap");
    if (node.id == count) ++count;
  }
  const auto is_unknown = [count](NodeId node) { return node >= count; };
  for (const NodeChanges::Shard& shard : changes.shards) {
    if (shard.shard >= overview.shards.size() ||
        shard.copies.size() != overview.shards[shard.shard].copies.size() ||
        std::ranges::any_of(shard.copies, is_unknown) || std::ranges::any_of(shard.spares, is_unknown))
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
  for (const NodeChanges::Shard& moved : changes.shards) {
    ShardEntry& shard = shards[moved.shard];
    std::ranges::copy(moved.copies, shard.copies.begin());  // A client's other threads may read its size.
    shard.spares = moved.spares;
  }
}

}  // namespace tw::protocol
