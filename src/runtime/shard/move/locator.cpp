#include "shard/move/locator.hpp"

#include "model/ring.hpp"
#include "shard/copy_context.hpp"

namespace tw::shard {
namespace {

/// A failover is over long before this. It is also the pace of a search that has gone past the nearby nodes.
constexpr Duration patience = 8 * inspection_period;

}  // namespace

void Locator::on_roster(WorkerAddress from, ShardId shard, const Roster& roster) {
  const std::vector<NodeSpec>& nodes = atlas_.cluster.nodes;
  const auto exists = [&](const Holder& each) {
    return each.address.worker <= nodes[each.address.node].python_worker();
  };
  if (roster.version > 0 &&
      !(roster.is_possible(nodes.size()) && std::ranges::all_of(roster.holders, exists)))
    throw DecodeError("a roster contradicts itself");
  atlas_.learn(shard, roster);
  if (const Roster known = atlas_.find(shard); known.version > roster.version)
    send_placement(network_, from, shard, known);
}

void Locator::on_stray_frame(WorkerAddress from, const Envelope& envelope) {
  const Roster known = atlas_.find(envelope.to);
  // Another copy may know that this node has been given one.
  if (known.version > 0 || !envelope.between_shards()) send_placement(network_, from, envelope.to, known);
}

void Locator::search(std::vector<Missing> missing, Duration now) {
  due_at_ = now + inspection_period;
  // A former holder keeps its files until it has heard that the next has caught up.
  if (self_.worker == 0) {
    for (const auto& [shard, roster] : atlas_.all()) {
      if (roster.filling != none) missing.push_back({shard, roster.holders[roster.filling].address.node});
    }
  }
  std::map<ShardId, Search> before = std::exchange(searches_, {});
  const Missing* next = nullptr;
  for (const Missing& each : missing) {
    const Search& search = searches_[each.shard] =
        before.try_emplace(each.shard, Search{now + patience}).first->second;
    if (search.ask_at <= now && (next == nullptr || search.ask_at < searches_[next->shard].ask_at))
      next = &each;
  }
  if (next == nullptr) return;
  Search& search = searches_[next->shard];
  const NodeId node = nth_nearest(next->near, search.asked++, atlas_.cluster.nodes.size());
  search.ask_at = search.asked < 2 * nearby_nodes ? now : now + patience;
  if (node != self_.node) send_placement(network_, {node, 0}, next->shard, atlas_.find(next->shard));
}

}  // namespace tw::shard
