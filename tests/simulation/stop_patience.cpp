#include "simulation/stop_patience.hpp"

namespace tw::simulation {
namespace {

constexpr Duration overdue_after = std::chrono::seconds{1};
constexpr int most_renewals = 50;

std::vector<std::set<FederateId>> downstream_of_each(const Federation& federation) {
  std::vector<std::set<FederateId>> downstream(federation.federates.size());
  for (std::size_t pass = 0; pass < downstream.size(); ++pass) {
    for (const Connection& wire : federation.connections) {
      downstream[wire.from].merge(std::set{downstream[wire.to]});
      downstream[wire.from].insert(wire.to);
    }
  }
  return downstream;
}

/// A ring that is out of room fences its shards, and holds their senders back, and so all that those feed.
void add_fenced(std::set<FederateId>& held, const Federation& federation,
                const std::vector<Placement>& places) {
  std::set<ShardId> shards;
  for (const FederateId id : held) shards.insert(places[id].shard);
  for (std::size_t pass = 0; pass < places.size(); ++pass) {
    for (const Connection& wire : federation.connections) {
      const std::array ends{places[wire.from].shard, places[wire.to].shard};
      if (shards.contains(ends[0]) || shards.contains(ends[1])) shards.insert(ends.begin(), ends.end());
    }
  }
  for (FederateId id = 0; id < places.size(); ++id) {
    if (shards.contains(places[id].shard)) held.insert(id);
  }
}

}  // namespace

StopPatience::StopPatience(World& world)
    : world_(world), start_(world.now()), furthest_(world.devices.furthest) {
  const auto downstream = downstream_of_each(world.scenario.federation);
  const std::vector<Placement>& places = world.cluster.plan().placements;
  for (FederateId id = 0; id < downstream.size(); ++id) {
    const bool on_ring = std::ranges::any_of(downstream[id], [&](FederateId other) {
      return downstream[other].contains(id) && places[other].shard != places[id].shard;
    });
    held_up_by_.push_back(on_ring ? downstream[id] : std::set<FederateId>{});
    add_fenced(fenced_by_.emplace_back(held_up_by_.back()), world.scenario.federation, places);
  }
  deadlines_.assign(downstream.size(), start_ + patience);
}

std::set<ShardId> StopPatience::held_up_for(Duration length) const {
  std::set<ShardId> shards;
  for (FederateId id = 0; id < deadlines_.size(); ++id) {
    if (deadlines_[id] > start_ + patience + length)
      shards.insert(world_.cluster.plan().placements[id].shard);
  }
  return shards;
}

// Some seeds that are not cramped have a tiny quota too.
bool StopPatience::may_be_fenced(FederateId id) const {
  if (world_.scenario.cramped) return true;
  const ShardSpec& shard = world_.shards()[world_.cluster.plan().placements[id].shard];
  return std::ranges::any_of(shard.copies, [&](WorkerAddress copy) {
    sim::Host& host = world_.cluster.host(copy.node);
    const storage::Log* log = host.running() ? host.log(shard.id) : nullptr;
    return log != nullptr && log->stored_bytes() >= shard.retention.quota_bytes;
  });
}

bool StopPatience::lasts() {
  const Time now = world_.now();
  for (const auto& [id, tag] : world_.devices.furthest) {
    if (std::exchange(furthest_[id], tag) == tag) continue;
    if (now > deadlines_[id]) {
      world_.outcome.fail("liveness", "f{} ran {} only {} into the stop, and no ring held it up", id,
                          to_text(tag), to_text(now - start_));
    }
    if (tag.time + overdue_after >= now) continue;
    for (const FederateId waiting : may_be_fenced(id) ? fenced_by_[id] : held_up_by_[id])
      deadlines_[waiting] = now + patience;
  }
  return now < std::min(std::ranges::max(deadlines_), start_ + most_renewals * patience);
}

}  // namespace tw::simulation
