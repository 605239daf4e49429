#include "plan/ancestors.hpp"

namespace tw::plan {

std::vector<bool> with_ancestors(const Topology& topology, std::vector<FederateId> federates,
                                 std::optional<Duration> ends_at) {
  std::vector<bool> found(topology.size());
  while (!federates.empty()) {
    const FederateId id = federates.back();
    federates.pop_back();
    if (found[id]) continue;
    found[id] = true;
    for (const ConnectionId incoming : topology.incoming(id)) {
      const Connection& wire = topology.connection(incoming);
      if (!ends_at || wire.delay.after < *ends_at) federates.push_back(wire.from);
    }
  }
  return found;
}

}  // namespace tw::plan
