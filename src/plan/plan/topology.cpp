#include "plan/topology.hpp"

#include <algorithm>

namespace tw::plan {

Topology::Topology(const Federation& source)
    : federation(source), owner_(counting(source.federates.size())), last_phase_(owner_) {
  for (const abi::TypeInfo& info : federation.types) triggers_.push_back(output_triggers(info));

  const std::size_t count = federation.federates.size();
  std::vector<Pair> ends;
  ends.reserve(federation.connections.size());
  for (ConnectionId id = 0; id < federation.connections.size(); ++id)
    ends.emplace_back(connection(id).from, id);
  outgoing_ = {count, ends};

  ends.clear();
  for (FederateId id = 0; id < count; ++id) {
    for (const ConnectionId wire : outgoing(id)) ends.emplace_back(connection(wire).to, wire);
    first_port_.push_back(port(id, type(id).outputs.size()));
    if (reply_inputs(type(id)) == 0) continue;
    last_phase_[id] = phases();
    owner_.push_back(id);
  }
  incoming_ = {count, ends};
  components_ = strong_components(phases(), phase_edges(true));
}

std::vector<Pair> Topology::phase_edges(bool with_delayed) const {
  std::vector<Pair> edges;
  for (PhaseId second = size(); second < phases(); ++second) edges.emplace_back(owner(second), second);
  for (const Connection& wire : federation.connections) {
    if (with_delayed || wire.delay.is_zero()) edges.emplace_back(sending_phase(wire), receiving_phase(wire));
  }
  return edges;
}

std::vector<PhaseId> Topology::successors_first(std::span<const std::uint32_t> ranks) const {
  std::vector<PhaseId> order;
  order.reserve(phases());
  const Lists members = Lists::positions(components_.count, components_.of);
  for (std::uint32_t component = 0; component < components_.count; ++component) {
    const auto first = order.insert(order.end(), members[component].begin(), members[component].end());
    std::ranges::sort(first, order.end(), std::greater{}, [&](PhaseId phase) { return ranks[phase]; });
  }
  return order;
}

}  // namespace tw::plan
