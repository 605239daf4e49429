#include "plan/traffic.hpp"

#include <algorithm>

#include "base/units.hpp"

namespace tw::plan {
namespace {

// Guesses where the file says nothing.
constexpr double least_rate = 1;
constexpr double list_length = 16;
constexpr Duration one_event = std::chrono::nanoseconds{250};

/// The encoded size of the subtree at `position`, which is moved past it.
double encoded_size(const Schema& schema, std::size_t& position) {
  if (position >= schema.nodes.size()) return 0;
  const Schema::Node& node = schema.nodes[position++];
  switch (node.kind) {
    using enum Schema::Kind;
    case boolean:
    case i8:
    case u8:
      return 1;
    case i16:
    case u16:
      return 2;
    case i32:
    case u32:
    case f32:
      return 4;
    case i64:
    case u64:
    case f64:
    case duration:
      return 8;
    case string:
      return list_length;
    case list:
      return list_length * encoded_size(schema, position);
    case optional:
      return 1 + encoded_size(schema, position);
    case array:
      return node.count * encoded_size(schema, position);
    case record:
      break;
  }
  double size = 0;
  for (std::uint32_t field = 0; field < node.count; ++field) size += encoded_size(schema, position);
  return size;
}

/// A source's actions that schedule themselves again. Only its `rate` can say how often they come.
abi::Mask repeating_actions(const abi::TypeInfo& type) {
  abi::Mask repeating = 0;
  for (const abi::ReactionInfo& reaction : type.reactions)
    repeating |= reaction.triggers.actions & reaction.actions;
  return type.inputs.empty() ? repeating : 0;
}

/// Tags a second at which one of the triggers fires. Senders usually share a grid of tags, so the fastest
/// trigger decides; a sum would grow without bound through fan-in and cycles.
double tag_rate(const Topology& topology, FederateId id, std::span<const double> input_rates,
                abi::Mask timers, abi::Mask inputs, abi::Mask actions) {
  if (topology.type(id).kind == abi::Kind::ingress) return topology.federate(id).rate;
  double rate = least_rate;
  const std::vector<TimerSpec>& specs = topology.federate(id).timers;
  for (std::size_t timer = 0; timer < specs.size(); ++timer) {
    const double period = in_seconds(specs[timer].period);
    if ((timers & abi::bit(timer)) != 0 && period > 0) rate = std::max(rate, 1 / period);
  }
  for (std::size_t input = 0; input < input_rates.size(); ++input) {
    if ((inputs & abi::bit(input)) != 0) rate = std::max(rate, input_rates[input]);
  }
  return rate + ((actions & repeating_actions(topology.type(id))) != 0 ? topology.federate(id).rate : 0);
}

}  // namespace

bool paces_itself(const abi::TypeInfo& type) { return repeating_actions(type) != 0; }

Traffic estimate_traffic(const Topology& topology) {
  Traffic traffic{.flows = std::vector<Traffic::Flow>(topology.ports()),
                  .load = std::vector<double>(topology.size()),
                  .cores = std::vector<double>(topology.size())};
  std::vector<std::vector<double>> sizes;
  for (const abi::TypeInfo& type : topology.federation.types) {
    std::vector<double>& of_type = sizes.emplace_back();
    for (const abi::PortInfo& output : type.outputs) {
      std::size_t position = 0;
      of_type.push_back(encoded_size(output.schema, position));
    }
  }

  // Senders come first, except in a cycle. A second pass carries rates round those, wherever they change.
  const Components& components = topology.components();
  std::vector<FederateId> order = counting(topology.size());
  std::ranges::stable_sort(order, std::greater{}, [&](FederateId id) { return components.of[id]; });
  std::vector<bool> is_stale(topology.size(), true);
  std::vector<double> input_rates;  // Of the fastest connection at each input.
  for (int pass = 0; pass < 2; ++pass) {
    for (const FederateId id : order) {
      if (!is_stale[id]) continue;
      is_stale[id] = false;
      const auto& federate = topology.federate(id);
      input_rates.assign(topology.type(id).inputs.size(), 0);
      double deliveries = 0;
      for (const ConnectionId incoming : topology.incoming(id)) {
        const Connection& wire = topology.connection(incoming);
        const double messages = traffic.flows[topology.port(wire)].messages;
        input_rates[wire.input] = std::max(input_rates[wire.input], messages);
        deliveries += messages;
      }
      const double turns = tag_rate(topology, id, input_rates, ~abi::Mask{}, ~abi::Mask{}, ~abi::Mask{});
      double load = turns + deliveries;
      bool changed = false;
      const std::vector<OutputTriggers>& outputs = topology.triggers(id);
      for (std::size_t output = 0; output < outputs.size(); ++output) {
        const bool is_presence = topology.type(id).kind == abi::Kind::ingress && output == presence_output;
        const double rate = is_presence ? least_rate
                                        : tag_rate(topology, id, input_rates, outputs[output].timers(),
                                                   outputs[output].inputs(), outputs[output].actions());
        const double slots = std::max(1U, federate.output_widths[output]);
        Traffic::Flow& flow = traffic.flows[topology.port(id, output)];
        changed |= flow.tags != rate;
        flow = {.messages = rate / slots, .tags = rate, .bytes = sizes[federate.type][output]};
        load += slots * flow.events();
      }
      traffic.load[id] = load + turns * static_cast<double>(federate.cost / one_event);
      traffic.cores[id] = load / thread_load + turns * in_seconds(federate.cost);
      if (!changed) continue;
      for (const ConnectionId wire : topology.outgoing(id)) is_stale[topology.connection(wire).to] = true;
    }
  }
  return traffic;
}

}  // namespace tw::plan
