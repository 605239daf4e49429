#include "plan/lanes.hpp"

#include <algorithm>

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
  while (!pending.empty()) {
    const FederateId id = pending.back();
    pending.pop_back();
    for (const ConnectionId incoming : topology.incoming(id)) {
      const Connection& wire = topology.connection(incoming);
      if (wire.delay.after < relaxed) hurry(wire.from);
    }
  }
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (topology.federation.types[topology.federate(id).type].python) lanes[id] = ShardLane::python;
  }
  return lanes;
}

}  // namespace tw::plan
