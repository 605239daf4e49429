#include "plan/lanes.hpp"

#include <algorithm>

#include "plan/ancestors.hpp"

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

std::vector<bool> find_deadline_paths(const Topology& topology) {
  std::vector<FederateId> timed;
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (has_deadline(topology, id)) timed.push_back(id);
  }
  for (const Budget& budget : topology.federation.budgets) {
    if (budget.within < relaxed) timed.insert(timed.end(), budget.federates.begin(), budget.federates.end());
  }
  return with_ancestors(topology, std::move(timed), relaxed);
}

std::vector<Lane> assign_lanes(const Topology& topology) {
  const std::vector<bool> on_path = find_deadline_paths(topology);
  std::vector<Lane> lanes(topology.size(), Lane::bulk);
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (on_path[id]) lanes[id] = topology.federate(id).cost > long_reaction ? Lane::slow : Lane::realtime;
    if (topology.federation.types[topology.federate(id).type].python) lanes[id] = Lane::python;
  }
  return lanes;
}

}  // namespace tw::plan
