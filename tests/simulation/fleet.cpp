#include "simulation/fleet.hpp"

#include <fmt/core.h>

#include "simulation/scenario.hpp"
#include "tagwarden/describe.hpp"
#include "tagwarden/presence.hpp"

namespace tw::simulation {
namespace {

std::uint16_t outputs_of(const Federation& federation, FederateId id) {
  return static_cast<std::uint16_t>(federation.federates[id].output_widths.size());
}

FederateId add_port(Federation& federation, random_federation::Dice& dice) {
  const auto id = static_cast<FederateId>(federation.federates.size());
  abi::TypeInfo& type = federation.types.emplace_back(abi::TypeInfo{
      .name = fmt::format("Type{}", id), .kind = abi::Kind::ingress, .outputs = {{"out", message_with(0)}}});
  if (!dice.one_in(3)) type.outputs.push_back({"presence", schema_of<Presence>()});
  federation.federates.push_back({.name = fmt::format("f{}", id),
                                  .bank = id,
                                  .type = id,
                                  .output_widths = std::vector(type.outputs.size(), 1U),
                                  .ingress = {.client_tags = !dice.one_in(4)},
                                  .location = {.line = id + 1}});
  return id;
}

/// It is in no seat, and no delay lies between it and that one.
bool can_join(const Federation& federation, FederateId id, const std::string& seat) {
  const auto is_inside = [&](FederateId end) {
    return end == id || federation.federates[end].seat.value_or(SeatSpec{}).name == seat;
  };
  const auto delays = [&](const Connection& wire) {
    return !wire.delay.is_zero() && is_inside(wire.from) && is_inside(wire.to);
  };
  return federation.types[id].kind == abi::Kind::federate && !federation.federates[id].seat &&
         std::ranges::none_of(federation.connections, delays);
}

/// Most of the seat's connections from its ports are to its own federates.
void wire_port(Federation& federation, FederateId port, random_federation::Dice& dice) {
  const std::string& seat = federation.federates[port].seat.value().name;
  const auto is_inward = [&](const Connection& wire) {
    return federation.federates[wire.to].seat.value_or(SeatSpec{}).name == seat;
  };
  for (std::uint16_t output = 0; output < outputs_of(federation, port); ++output) {
    for (int tries = 0; tries < 6 && !federation.connections.empty(); ++tries) {
      Connection& wire = federation.connections[dice.below(federation.connections.size())];
      if (!is_inward(wire) && !dice.one_in(6)) continue;
      wire.from = port;
      wire.output = output;
      wire.output_slot = 0;
      if (is_inward(wire)) wire.delay = {};
      break;
    }
  }
}

}  // namespace

void add_pool(Federation& federation, random_federation::Dice& dice) {
  using namespace std::chrono_literals;
  const auto earlier_federates = static_cast<FederateId>(federation.federates.size());
  const Duration expire_after = dice.one_in(3) ? 200ms : forever;
  std::vector<FederateId> pool;
  for (std::uint32_t seats = 1 + dice.below(3); seats > 0; --seats) {
    std::vector<FederateId> ports{add_port(federation, dice)};
    if (dice.one_in(2)) ports.push_back(add_port(federation, dice));
    if (expire_after != forever) federation.federates[ports.front()].ingress.client_tags = true;
    const SeatSpec seat{"pool", federation.federates[ports.front()].name, expire_after};
    for (const FederateId port : ports) federation.federates[pool.emplace_back(port)].seat = seat;
    for (int tries = 0; tries < 3; ++tries) {
      const FederateId id = dice.below(earlier_federates);
      if (can_join(federation, id, seat.name)) federation.federates[pool.emplace_back(id)].seat = seat;
    }
    for (const FederateId port : ports) wire_port(federation, port, dice);
  }
  const FederateDecl model = federation.federates[dice.below(earlier_federates)];
  for (const FederateId id : pool) {
    federation.federates[id].pin = model.pin;
    federation.federates[id].copies = model.copies;
  }
  std::ranges::sort(pool);
  federation.together.push_back({pool});
}

void add_fleet(Federation& federation, random_federation::Dice& dice) {
  for (std::uint32_t left = 1 + dice.below(3); left > 0; --left) {
    const FederateId port = add_port(federation, dice);
    for (std::uint16_t output = 0; output < outputs_of(federation, port); ++output) {
      if (federation.connections.empty()) continue;
      Connection& wire = federation.connections[dice.below(federation.connections.size())];
      wire.from = port;
      wire.output = output;
      wire.output_slot = 0;
    }
  }
}

void vary_presence(Plan& plan, random_federation::Dice& dice) {
  for (ShardSpec& shard : plan.shards) {
    const bool in_seats = dice.one_in(2);
    for (FederateSpec& federate : shard.federates)
      federate.ingress.presence_waits = federate.seat ? in_seats : dice.one_in(2);
  }
}

}  // namespace tw::simulation
