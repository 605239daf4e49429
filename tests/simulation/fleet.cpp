#include "simulation/fleet.hpp"

#include <fmt/core.h>

#include "tagwarden/describe.hpp"
#include "tagwarden/presence.hpp"

namespace tw::simulation {
namespace {

FederateId add_port(Federation& federation, random_federation::Dice& dice) {
  const auto id = static_cast<FederateId>(federation.federates.size());
  abi::TypeInfo& type = federation.types.emplace_back(
      abi::TypeInfo{.name = fmt::format("Type{}", id), .kind = abi::Kind::ingress, .outputs = {{"out"}}});
  if (!dice.one_in(3)) type.outputs.push_back({"presence", schema_of<Presence>()});
  federation.federates.push_back({.name = fmt::format("f{}", id),
                                  .bank = id,
                                  .type = id,
                                  .output_widths = std::vector(type.outputs.size(), 1U),
                                  .ingress = {.client_tags = !dice.one_in(4)},
                                  .location = {.line = id + 1}});
  return id;
}

}  // namespace

void add_fleet(Federation& federation, random_federation::Dice& dice) {
  for (std::uint32_t left = 1 + dice.below(3); left > 0; --left) {
    const FederateId port = add_port(federation, dice);
    for (std::uint16_t output = 0; output < federation.federates[port].output_widths.size(); ++output) {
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
    for (FederateSpec& federate : shard.federates) federate.ingress.presence_waits = dice.one_in(2);
  }
}

}  // namespace tw::simulation
