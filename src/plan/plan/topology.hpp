#pragma once

#include <string>
#include <vector>

#include "model/federation.hpp"
#include "model/triggers.hpp"
#include "plan/digraph.hpp"

namespace tw::plan {

using ConnectionId = std::uint32_t;  // In Federation::connections.
using PhaseId = std::uint32_t;       // First phases by FederateId, then the second phases.
using PortId = std::uint32_t;        // Output ports, by federate and port.

/// The indexes over a federation that every step of planning needs. The federation must outlive it.
class Topology {
 public:
  explicit Topology(const Federation& source);

  const Federation& federation;

  [[nodiscard]] std::uint32_t size() const { return incoming_.size(); }
  [[nodiscard]] const auto& federate(FederateId id) const { return federation.federates[id]; }
  [[nodiscard]] const Connection& connection(ConnectionId id) const { return federation.connections[id]; }
  [[nodiscard]] const abi::TypeInfo& type(FederateId id) const { return federation.types[federate(id).type]; }
  [[nodiscard]] const std::vector<OutputTriggers>& triggers(FederateId id) const {
    return triggers_[federate(id).type];
  }

  /// In source order.
  [[nodiscard]] std::span<const ConnectionId> incoming(FederateId id) const { return incoming_[id]; }
  [[nodiscard]] std::span<const ConnectionId> outgoing(FederateId id) const { return outgoing_[id]; }

  [[nodiscard]] std::uint32_t ports() const { return first_port_.back(); }
  [[nodiscard]] PortId port(FederateId id, std::size_t output) const {
    return first_port_[id] + static_cast<PortId>(output);
  }
  [[nodiscard]] PortId port(const Connection& wire) const { return port(wire.from, wire.output); }

  [[nodiscard]] std::uint32_t phases() const { return static_cast<std::uint32_t>(owner_.size()); }
  [[nodiscard]] FederateId owner(PhaseId phase) const { return owner_[phase]; }
  /// The second phase, or the first if the federate has no reply inputs.
  [[nodiscard]] PhaseId last_phase(FederateId id) const { return last_phase_[id]; }
  [[nodiscard]] PhaseId sending_phase(const Connection& wire) const {
    const PhaseId last = last_phase(wire.from);
    return last != wire.from && triggers(wire.from)[wire.output].second_phase ? last : wire.from;
  }
  [[nodiscard]] PhaseId receiving_phase(const Connection& wire) const {
    const PhaseId last = last_phase(wire.to);
    return last != wire.to && type(wire.to).inputs[wire.input].reply ? last : wire.to;
  }
  /// The edges between phases: first to second, and each connection, or only each that has no delay.
  [[nodiscard]] std::vector<Pair> phase_edges(bool with_delayed) const;
  /// Of the phases, with every edge.
  [[nodiscard]] const Components& components() const { return components_; }
  /// Outside cycles, each phase comes after all its successors. Inside one, after those with no delay.
  [[nodiscard]] std::vector<PhaseId> successors_first(std::span<const std::uint32_t> ranks) const;

 private:
  std::vector<std::vector<OutputTriggers>> triggers_;
  Lists incoming_;
  Lists outgoing_;
  std::vector<PortId> first_port_{0};
  std::vector<FederateId> owner_;
  std::vector<PhaseId> last_phase_;
  Components components_;
};

}  // namespace tw::plan
