#include "random_federation/generator.hpp"

#include <fmt/core.h>

#include "model/triggers.hpp"
#include "random_federation/dice.hpp"
#include "random_federation/hashing_type.hpp"

namespace tw::random_federation {
namespace {

using namespace std::chrono_literals;

class Generator {
 public:
  Generator(std::uint64_t seed, const Shape& shape) : dice_(seed), shape_(shape) {}

  Sample generate() {
    sample_.federation.name = "random";
    for (std::uint32_t left = 2 + dice_.below(shape_.most_federates - 1); left > 0; --left) add_federate();
    for (FederateId to = 0; to < levels_.size(); ++to) connect_inputs(to);
    // File order among one sender's connections is part of source order, so it must not follow the ports.
    std::vector<Connection>& connections = sample_.federation.connections;
    for (std::size_t left = connections.size(); left > 1; --left)
      std::swap(connections[left - 1], connections[dice_.below(left)]);
    return std::move(sample_);
  }

 private:
  /// A connection may have no delay only if it leads to a higher level, which rules out zero-delay cycles.
  struct Levels {
    std::uint32_t first_phase = 0;
    std::uint32_t second_phase = 0;
  };

  abi::Mask some_of(abi::Mask all) { return dice_.bits() & all; }
  static abi::Mask all_of(std::size_t count) { return abi::bit(count) - 1; }

  std::vector<abi::PortInfo> ports(std::string_view prefix, std::uint32_t count, bool may_be_wide) {
    std::vector<abi::PortInfo> all;
    all.reserve(count);
    for (std::uint32_t port = 0; port < count; ++port)
      all.push_back({fmt::format("{}{}", prefix, port), hash_schema(), may_be_wide && dice_.one_in(3)});
    return all;
  }

  void add_reactions(abi::TypeInfo& type) {
    const abi::Mask inputs = all_of(type.inputs.size());
    const abi::Mask outputs = all_of(type.outputs.size());
    const abi::Mask actions = all_of(type.actions.size());
    const abi::Mask replies = reply_inputs(type);
    const abi::Mask late_outputs = replies == 0 ? 0 : some_of(outputs);
    for (std::uint32_t left = 1 + dice_.below(4); left > 0; --left) {
      const bool second = replies != 0 && dice_.one_in(2);
      const abi::Mask writable = second ? late_outputs : outputs & ~late_outputs;
      type.reactions.push_back({.triggers = {some_of(second ? inputs : inputs & ~replies),
                                             some_of(all_of(type.timers.size())), some_of(actions)},
                                .second_phase = second,
                                .outputs = dice_.one_in(2) ? writable : some_of(writable),
                                .actions = some_of(actions)});
    }
    if (const abi::Mask handled = some_of(inputs); handled != 0)
      type.reactions.push_back({.tardy_inputs = handled, .actions = some_of(actions)});
  }

  abi::TypeInfo federate_type(bool ticks) {
    abi::TypeInfo type{.inputs = ports("in", dice_.below(4), true),
                       .outputs = ports("out", 1 + dice_.below(3), true),
                       .actions = ports("action", dice_.below(3), false)};
    for (abi::PortInfo& input : type.inputs) input.reply = dice_.one_in(5);
    for (std::uint32_t left = dice_.below(2) + (ticks || dice_.one_in(4) ? 1 : 0); left > 0; --left) {
      type.timers.push_back({fmt::format("timer{}", type.timers.size()), dice_.pick({0ms, 0ms, 1ms, 7ms}),
                             dice_.pick({0ms, 3ms, 5ms, 10ms, 10ms, 20ms})});
    }
    add_reactions(type);
    return type;
  }

  Maxwait maxwait() {
    if (!shape_.timeouts || dice_.one_in(3)) return {};
    const Duration wait = dice_.pick({0ms, 1ms, 4ms, 15ms});
    if (!dice_.one_in(3)) return {wait, wait, wait};
    const Duration most = dice_.one_in(3) ? forever : wait + 10ms;
    return {dice_.pick({wait, most}), wait, most};
  }

  void add_federate() {
    Federation& federation = sample_.federation;
    const auto id = static_cast<FederateId>(federation.federates.size());
    FederateDecl federate{
        .name = fmt::format("f{}", id), .bank = id, .type = id, .location = {.line = id + 1}};
    federate.ingress = {.client_tags = dice_.one_in(2), .progress_every = dice_.pick({1ms, 5ms})};
    const bool ingress_allowed =
        federate.ingress.client_tags ? shape_.tagged_ingress : shape_.stamped_ingress;

    abi::TypeInfo type;
    if (id > 0 && ingress_allowed && dice_.one_in(7)) {
      type = {.kind = abi::Kind::ingress, .outputs = {{"out", hash_schema()}}};
    } else if (id > 0 && shape_.sinks && dice_.one_in(8)) {
      type = {.kind = abi::Kind::sink, .inputs = ports("in", 1 + dice_.below(2), true)};
    } else {
      type = federate_type(id == 0);
    }
    type.name = fmt::format("Type{}", id);
    for (const abi::TimerInfo& timer : type.timers) federate.timers.push_back({timer.offset, timer.period});
    for (const abi::PortInfo& output : type.outputs)
      federate.output_widths.push_back(output.wide ? 1 + dice_.below(3) : 1);
    if (type.kind != abi::Kind::ingress) {
      federate.maxwait = maxwait();
      if (id % 2 == 1 && federate.maxwait.least == federate.maxwait.most) federate.maxwait.leeway = 5ms;
      sample_.catalog.types.push_back(hashing_type(type, {federate.maxwait, dice_.one_in(6)}));
    }
    const std::uint32_t level = dice_.below(100);
    levels_.push_back({level, level + 1 + dice_.below(100)});
    federation.types.push_back(std::move(type));
    federation.federates.push_back(std::move(federate));
  }

  void connect_inputs(FederateId to) {
    const abi::TypeInfo& type = sample_.federation.types[to];
    for (std::size_t input = 0; input < type.inputs.size(); ++input) {
      for (std::uint32_t left = type.inputs[input].wide ? dice_.below(5) : 1; left > 0; --left)
        connect(to, static_cast<std::uint16_t>(input));
    }
  }

  void connect(FederateId to, std::uint16_t input) {
    Federation& federation = sample_.federation;
    Connection wire{.to = to, .input = input};
    do {
      wire.from = dice_.below(levels_.size());
    } while (federation.types[wire.from].outputs.empty());
    const std::vector<std::uint32_t>& widths = federation.federates[wire.from].output_widths;
    wire.output = static_cast<std::uint16_t>(dice_.below(widths.size()));
    wire.output_slot = dice_.below(widths[wire.output]);

    const bool sent_late = output_triggers(federation.types[wire.from])[wire.output].second_phase;
    const bool read_late = federation.types[to].inputs[input].reply;
    const bool rises = (sent_late ? levels_[wire.from].second_phase : levels_[wire.from].first_phase) <
                       (read_late ? levels_[to].second_phase : levels_[to].first_phase);
    if (!rises || dice_.one_in(4))
      wire.delay = dice_.pick<Delay>({{.microstep = true}, {.microstep = true}, {1ms}, {5ms}, {20ms}});
    if (shape_.timeouts && dice_.one_in(6)) wire.absent_after = dice_.pick({0ms, 2ms, 10ms});
    federation.connections.push_back(wire);
  }

  Dice dice_;
  Shape shape_;
  Sample sample_;
  std::vector<Levels> levels_;
};

}  // namespace

Sample generate(std::uint64_t seed, const Shape& shape) { return Generator{seed, shape}.generate(); }

void pin_at_random(Federation& federation, std::uint32_t nodes, std::uint64_t seed) {
  Dice dice{~seed};
  for (FederateDecl& federate : federation.federates) federate.pin = dice.below(nodes);
}

void part_at_random(Federation& federation, std::uint64_t seed) {
  Dice dice{~seed};
  for (const Connection& wire : federation.connections) {
    if (wire.from != wire.to && dice.one_in(3)) federation.apart.push_back({{wire.from, wire.to}});
  }
}

}  // namespace tw::random_federation
