#include "plan/precedence.hpp"

#include "plan/bearing.hpp"

namespace tw::plan {

Precedence::Precedence(const Topology& graph, const Plan& placed, std::span<const std::uint32_t> ranks)
    : topology(graph),
      plan(placed),
      phase_at_(topology.successors_first(ranks)),
      turn_of_(topology.phases()) {
  inputs_.reserve(topology.federation.connections.size());
  for (std::uint32_t turn = 0; turn < phase_at_.size(); ++turn) {
    const PhaseId phase = phase_at_[turn];
    turn_of_[phase] = turn;
    for (const ConnectionId id : topology.incoming(topology.owner(phase))) {
      if (topology.receiving_phase(topology.connection(id)) == phase) inputs_.push_back(input(id));
    }
    starts_.push_back(inputs_.size());
  }
  for (const Budget& budget : topology.federation.budgets) withins_.push_back(bounded(budget.within));
  withins_ = stretch_budgets(*this);
}

Precedence::Input Precedence::input(ConnectionId id) const {
  const Connection& wire = topology.connection(id);
  const auto& sender = topology.federate(wire.from);
  const auto& receiver = topology.federate(wire.to);
  const bool crosses = plan.placements[wire.from].shard != plan.placements[wire.to].shard;
  return {.wire = id,
          .sender = topology.sending_phase(wire),
          .crosses_shards = crosses,
          .transit = bounded(sender.cost) + bounded(sender.delivery) +
                     (crosses ? bounded(plan.cluster.hop) : Duration{}),
          .delay = wire.delay.after,
          .explicit_wait =
              std::min(wire.absent_after, receiver.auto_maxwait ? forever : receiver.maxwait.initial)};
}

}  // namespace tw::plan
