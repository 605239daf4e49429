#include "plan/lanes.hpp"

#include <algorithm>

#include "plan/pools.hpp"

namespace tw::plan {
namespace {

// The bulk thread is trusted to keep a budget this long, and to cross a delay this long in time.
constexpr Duration relaxed = std::chrono::seconds{1};
// A few such reactions in a row use up the 5 ms by which another federate's timeout may be late.
constexpr Duration long_reaction = std::chrono::milliseconds{1};

bool has_deadline(const Topology& topology, FederateId id) {
  const auto& federate = topology.federate(id);
  return federate.auto_maxwait || federate.maxwait.initial != forever || federate.maxwait.least != forever ||
         federate.deadline != forever || std::ranges::any_of(topology.incoming(id), [&](ConnectionId wire) {
           return topology.connection(wire).absent_after != forever;
         });
}

}  // namespace

std::vector<ShardLane> assign_lanes(const Topology& topology) {
  std::vector<ShardLane> lanes(topology.size(), ShardLane::bulk);
  std::vector<FederateId> pending;
  const auto hurry = [&](FederateId id) {
    if (lanes[id] != ShardLane::bulk) return;
    lanes[id] = topology.federate(id).cost > long_reaction ? ShardLane::slow : ShardLane::realtime;
    pending.push_back(id);
  };

  for (FederateId id = 0; id < topology.size(); ++id) {
    if (has_deadline(topology, id)) hurry(id);
  }
  for (const Budget& budget : topology.federation.budgets) {
    if (budget.within < relaxed) std::ranges::for_each(budget.federates, hurry);
  }
  const std::vector<std::vector<FederateId>> pools = members_of_pools(topology.federation);
  std::map<std::string_view, std::span<const FederateId>> unhurried_pools;
  for (const auto& pool : pools) unhurried_pools[topology.federate(pool.front()).seat.value().pool] = pool;
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    if (const std::optional<SeatSpec>& seat = topology.federate(id).seat)
      std::ranges::for_each(std::exchange(unhurried_pools[seat->pool], {}), hurry);
    for (const ConnectionId incoming : topology.incoming(id)) {
      const Connection& wire = topology.connection(incoming);
      if (wire.delay.after < relaxed) hurry(wire.from);
    }
  }
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (topology.federation.types[topology.federate(id).type].python) lanes[id] = ShardLane::python;
  }
  // A pool has one lane, which Python or a long reaction decides.
  for (const std::vector<FederateId>& pool : pools) {
    for (const ShardLane lane : {ShardLane::python, ShardLane::slow}) {
      if (std::ranges::none_of(pool, [&](FederateId id) { return lanes[id] == lane; })) continue;
      for (const FederateId id : pool) lanes[id] = lane;
    }
  }
  return lanes;
}

}  // namespace tw::plan
