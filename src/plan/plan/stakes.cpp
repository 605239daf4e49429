#include "plan/stakes.hpp"

#include <algorithm>
#include <ranges>

#include "base/units.hpp"

namespace tw::plan {

Stakes::Stakes(const Topology& topology, std::span<const std::uint32_t> ranks)
    : topology_(topology), order_(topology.successors_first(ranks)), waiting_(topology.phases()) {
  double all = 0;
  for (const Budget& budget : topology.federation.budgets) {
    const double weight = 1 / in_seconds(std::max(budget.within, Duration{1}));
    for (const FederateId id : budget.federates) {
      Waiting& own = waiting_[topology.last_phase(id)];
      own = {own.weight + weight, std::min(own.within, budget.within)};
      all += weight;
    }
  }
  // A federate counts once for each path to it, which overrates it where paths part and meet again.
  const auto pass_on = [&](PhaseId from, PhaseId to) {
    waiting_[to] = {std::min(all, waiting_[to].weight + waiting_[from].weight),
                    std::min(waiting_[to].within, waiting_[from].within)};
  };
  for (const PhaseId phase : order_) {
    const FederateId id = topology.owner(phase);
    if (id != phase) pass_on(phase, id);
    for (const ConnectionId incoming : topology.incoming(id)) {
      const Connection& wire = topology.connection(incoming);
      if (topology.receiving_phase(wire) == phase && of(wire) > 0)
        pass_on(phase, topology.sending_phase(wire));
    }
  }
}

double Stakes::of(const Connection& wire) const {
  const Waiting& receiver = waiting_[topology_.receiving_phase(wire)];
  return wire.delay.after < receiver.within ? receiver.weight : 0;
}

std::vector<std::uint32_t> Stakes::crossings_before(const std::vector<bool>& crosses) const {
  std::vector<std::uint32_t> crossings(topology_.phases());
  for (const PhaseId phase : order_ | std::views::reverse) {
    const FederateId id = topology_.owner(phase);
    std::uint32_t most = crossings[id];
    for (const ConnectionId incoming : topology_.incoming(id)) {
      const Connection& wire = topology_.connection(incoming);
      if (topology_.receiving_phase(wire) == phase && of(wire) > 0)
        most = std::max(most, crossings[topology_.sending_phase(wire)] + (crosses[incoming] ? 1 : 0));
    }
    crossings[phase] = most;
  }
  return crossings;
}

}  // namespace tw::plan
