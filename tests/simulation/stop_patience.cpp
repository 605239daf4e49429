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
    // A ring that is out of room holds its senders back too, and so all that they feed.
    for (FederateId other = 0; on_ring && world.scenario.cramped && other < downstream.size(); ++other)
      held_up_by_.back().insert(other);
  }
  deadlines_.assign(downstream.size(), start_ + patience);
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
    for (const FederateId waiting : held_up_by_[id]) deadlines_[waiting] = now + patience;
  }
  return now < std::min(std::ranges::max(deadlines_), start_ + most_renewals * patience);
}

}  // namespace tw::simulation
