#include "plan/loops.hpp"

#include <optional>

namespace tw::plan {
namespace {

constexpr Delay one_microstep{.microstep = true};

/// What a delay adds to the time. A microstep adds none, which makes it the shortest.
Duration length(Delay delay) { return delay.microstep ? Duration{} : delay.after; }

}  // namespace

Loops find_loops(const Topology& topology) {
  std::vector<Pair> edges;
  std::vector<Delay> delays;
  for (const Connection& wire : topology.federation.connections) {
    const std::vector<OutputTriggers>& outputs = topology.triggers(wire.to);
    for (std::size_t output = 0; output < outputs.size(); ++output) {
      if ((outputs[output].inputs() & abi::bit(wire.input)) == 0) continue;
      const bool deferred = (outputs[output].deferred.inputs & abi::bit(wire.input)) != 0;
      edges.emplace_back(topology.port(wire), topology.port(wire.to, output));
      delays.push_back(deferred && wire.delay.is_zero() ? one_microstep : wire.delay);
    }
  }

  // A component is a loop if it has an edge inside. One of those has a delay, or the graph had been refused.
  const Components components = strong_components(topology.ports(), edges);
  std::vector<std::optional<Delay>> strides(components.count);
  for (std::size_t edge = 0; edge < edges.size(); ++edge) {
    const std::uint32_t component = components.of[edges[edge].first];
    if (component != components.of[edges[edge].second] || delays[edge].is_zero()) continue;
    std::optional<Delay>& stride = strides[component];
    if (!stride || length(delays[edge]) < length(*stride)) stride = delays[edge];
  }

  Loops loops{.of_port = std::vector<std::uint32_t>(topology.ports(), none)};
  std::vector<std::uint32_t> loop_of(components.count, none);
  for (FederateId id = 0; id < topology.size(); ++id) {
    for (std::size_t output = 0; output < topology.triggers(id).size(); ++output) {
      const PortId port = topology.port(id, output);
      const std::uint32_t component = components.of[port];
      if (!strides[component]) continue;
      if (loop_of[component] == none) {
        loop_of[component] = static_cast<std::uint32_t>(loops.all.size());
        loops.all.push_back({.stride = *strides[component]});
      }
      loops.of_port[port] = loop_of[component];
      std::vector<FederateId>& members = loops.all[loop_of[component]].federates;
      if (members.empty() || members.back() != id) members.push_back(id);
    }
  }
  return loops;
}

}  // namespace tw::plan
