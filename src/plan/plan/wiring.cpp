#include "plan/wiring.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "model/loop_position.hpp"

namespace tw::plan {
namespace {

class Wiring {
 public:
  Wiring(const Topology& topology, const Loops& loops, Plan& plan)
      : topology_(topology),
        loops_(loops),
        plan_(plan),
        first_channel_(topology.ports()),
        channel_of_(topology.federation.connections.size()) {}

  void add_loops() {
    for (std::uint32_t id = 0; id < loops_.all.size(); ++id) {
      std::vector<ShardId> shards;
      for (const FederateId member : loops_.all[id].federates) shards.push_back(shard_id(member));
      std::ranges::sort(shards);
      shards.erase(std::ranges::unique(shards).begin(), shards.end());
      for (const ShardId shard : shards) {
        LoopSpec spec{.id = id, .stride = loops_.all[id].stride, .other_shards = shards};
        std::erase(spec.other_shards, shard);
        for (const ShardId other : spec.other_shards) links_.try_emplace({shard, other});
        plan_.shards[shard].loops.push_back(std::move(spec));
      }
    }
  }

  void add_federates(std::span<const std::uint32_t> ranks, std::span<const Maxwait> maxwaits) {
    for (FederateId id = 0; id < topology_.size(); ++id) {
      const auto& federate = topology_.federate(id);
      spec_of(id) = {.name = federate.name,
                     .id = id,
                     .index = federate.index,
                     .params = federate.params,
                     .maxwait = maxwaits[id],
                     .timers = federate.timers,
                     .rank = ranks[id],
                     .second_phase_rank = ranks[topology_.last_phase(id)],
                     .ingress = federate.ingress,
                     .deadline = federate.deadline,
                     .command_period = federate.command_period,
                     .time_limit = federate.time_limit_or_default(),
                     .complete = federate.complete,
                     .indices_used = federate.indices_used,
                     .row = federate.row,
                     .input_widths = federate.input_widths,
                     .seat = federate.seat,
                     .allowance = federate.allowance};
    }
    for (std::uint32_t budget = 0; budget < plan_.budgets.size(); ++budget) {
      for (const FederateId id : plan_.budgets[budget].federates) {
        std::uint32_t& tightest = spec_of(id).budget;
        if (tightest == none || plan_.budgets[budget].within < plan_.budgets[tightest].within)
          tightest = budget;
      }
    }
    for (ShardSpec& shard : plan_.shards) add_types_and_outputs(shard);
  }

  void add_links() {
    for (ConnectionId id = 0; id < channel_of_.size(); ++id) {
      const Connection& wire = topology_.connection(id);
      channel_of_[id] = own_channel(wire.from, wire.output, wire.output_slot);
      if (shard_id(wire.from) != shard_id(wire.to))
        links_[{shard_id(wire.from), shard_id(wire.to)}].push_back(id);
    }
    for (const auto& [ends, wires] : links_)
      add_link(plan_.shards[ends.first], plan_.shards[ends.second], wires);
  }

  void add_inputs() {
    std::vector<std::uint32_t> slots;
    for (FederateId id = 0; id < topology_.size(); ++id) {
      slots.assign(topology_.type(id).inputs.size(), 0);
      spec_of(id).inputs.reserve(topology_.incoming(id).size());
      for (const ConnectionId incoming : topology_.incoming(id)) {
        const Connection& wire = topology_.connection(incoming);
        spec_of(id).inputs.push_back({.channel = channel_of_[incoming],
                                      .port = wire.input,
                                      .slot = wire.input_slot == none ? slots[wire.input]++ : wire.input_slot,
                                      .delay = wire.delay,
                                      .absent_after = wire.absent_after,
                                      .rhythm = rhythm_of(wire)});
      }
    }
  }

  void add_subscribers() {
    for (const Subscriber& subscriber : topology_.federation.subscribers) {
      plan_.shards[shard_id(subscriber.from)].subscribers.push_back(
          {subscriber.name, own_channel(subscriber.from, subscriber.output, subscriber.output_slot),
           subscriber.allowance});
    }
  }

 private:
  /// Outputs that agree on this usually have the same frontier: bank, port, and the period and offset of a
  /// timer.
  using Place = std::tuple<std::uint32_t, std::uint16_t, Duration, Duration>;

  [[nodiscard]] ShardId shard_id(FederateId id) const { return plan_.placements[id].shard; }
  FederateSpec& spec_of(FederateId id) {
    return plan_.shards[shard_id(id)].federates[plan_.placements[id].federate];
  }
  [[nodiscard]] Channel own_channel(FederateId id, std::uint16_t output, std::uint32_t slot) const {
    return first_channel_[topology_.port(id, output)] + slot;
  }

  /// The port's loop in the shard's own numbers, or `none` if the shard has no part in it.
  [[nodiscard]] std::uint32_t local_loop(const ShardSpec& shard, PortId port) const {
    return loop_position(shard, loops_.of_port[port]);
  }

  void add_types_and_outputs(ShardSpec& shard) {
    std::map<std::uint32_t, std::uint32_t> local_types;
    Channel next = 0;
    for (FederateSpec& spec : shard.federates) {
      const auto& federate = topology_.federate(spec.id);
      const auto [type, is_new] = local_types.try_emplace(federate.type, shard.types.size());
      if (is_new) {
        shard.types.push_back(topology_.type(spec.id));
        const auto facts = topology_.federation.facts.find(shard.types.back().name);
        shard.facts.push_back(facts == topology_.federation.facts.end() ? Facts{} : facts->second);
      }
      spec.type = type->second;
      for (std::size_t output = 0; output < federate.output_widths.size(); ++output) {
        first_channel_[topology_.port(spec.id, output)] = next;
        spec.outputs.push_back(
            {next, federate.output_widths[output], local_loop(shard, topology_.port(spec.id, output))});
        next += federate.output_widths[output];
      }
    }
  }

  [[nodiscard]] Place place_of(const Connection& wire) const {
    const auto& sender = topology_.federate(wire.from);
    const abi::Mask timers = topology_.triggers(wire.from)[wire.output].timers();
    const TimerSpec timer =
        timers == 0 ? TimerSpec{} : sender.timers[static_cast<std::size_t>(std::countr_zero(timers))];
    return {sender.bank, wire.output, timer.period, timer.offset};
  }

  [[nodiscard]] Rhythm rhythm_of(const Connection& wire) const {
    const OutputTriggers& triggers = topology_.triggers(wire.from)[wire.output];
    if (triggers.inputs() != 0 || triggers.actions() != 0 || !std::has_single_bit(triggers.timers()))
      return {};
    const TimerSpec& timer =
        topology_.federate(wire.from).timers[static_cast<std::size_t>(std::countr_zero(triggers.timers()))];
    return {wire.delay.apply({timer.offset}), timer.period};
  }

  [[nodiscard]] std::string output_name(const Connection& wire) const {
    const abi::PortInfo& port = topology_.type(wire.from).outputs[wire.output];
    const std::string name = fmt::format("{}.{}", topology_.federate(wire.from).name, port.name);
    return port.wide ? fmt::format("{}[{}]", name, wire.output_slot) : name;
  }

  /// Turns each wire's entry in `channel_of_` from the sender's number into the receiver's.
  void add_link(ShardSpec& from, ShardSpec& to, std::span<const ConnectionId> wires) {
    std::vector<std::tuple<Place, Channel, ConnectionId>> order;
    order.reserve(wires.size());
    for (const ConnectionId id : wires)
      order.emplace_back(place_of(topology_.connection(id)), channel_of_[id], id);
    std::ranges::sort(order);

    OutboundLinkSpec outbound{.to = to.id, .copies = to.copies};
    InboundLinkSpec inbound{.from = from.id, .copies = from.copies, .first_channel = to.all_channels()};
    for (const auto& [place, channel, id] : order) {
      const Connection& wire = topology_.connection(id);
      if (outbound.channels.empty() || outbound.channels.back() != channel) {
        outbound.channels.push_back(channel);
        inbound.imports.push_back({output_name(wire), wire.from, local_loop(to, topology_.port(wire))});
      }
      channel_of_[id] = inbound.first_channel + static_cast<Channel>(inbound.imports.size() - 1);
    }
    from.outbound.push_back(std::move(outbound));
    to.inbound.push_back(std::move(inbound));
  }

  const Topology& topology_;
  const Loops& loops_;
  Plan& plan_;
  std::map<std::pair<ShardId, ShardId>, std::vector<ConnectionId>> links_;
  std::vector<Channel> first_channel_;  // By port, in its own shard.
  std::vector<Channel> channel_of_;     // By connection.
};

}  // namespace

void wire_shards(const Topology& topology, const Loops& loops, std::span<const std::uint32_t> ranks,
                 std::span<const Maxwait> maxwaits, Plan& plan) {
  Wiring wiring{topology, loops, plan};
  wiring.add_loops();
  wiring.add_federates(ranks, maxwaits);
  wiring.add_links();
  wiring.add_inputs();
  wiring.add_subscribers();
}

}  // namespace tw::plan
