#include "simulation/growth.hpp"

#include "base/growth.hpp"
#include "model/name_table.hpp"
#include "tagwarden/codec.hpp"

namespace tw::simulation {

std::vector<TypeFacts> claim_fields(World& world, const File& file, apply::Coordinator& coordinator) {
  const Plan& plan = world.cluster.plan();
  world.claims = coordinator.claims();
  std::vector<TypeFacts> code;
  for (FederateId id = 0; id < file.size(); ++id) {
    const abi::TypeInfo type = version_in(file[id].module, apply::type_of(plan, id));
    code.push_back({type.name, with_field_facts({}, type)});
  }
  NameTable table{plan};
  table.add(world.claims);
  for (const std::string& objection : table.objections(code))
    world.outcome.fail("growth", "a version is refused: {}", objection);
  std::vector<TypeFacts> news = table.lacking(code);
  if (!news.empty()) world.count("growth: applies that add fields");
  coordinator.claim({news});
  return news;
}

Bytes compose_message(World& world, const ShardSpec& shard, std::uint32_t port, const std::string& text) {
  const std::uint32_t type = shard.federates[port].type;
  const Schema longest = longest_version(shard, type, shard.types[type].outputs.front(), world.claims);
  Bytes message = to_bytes(text);
  // With no dice, so that a seed's faults do not depend on it.
  std::uint64_t choice = fingerprint(message);
  const std::uint64_t fields = choice % longest.nodes.front().count;
  for (std::uint64_t field = 0; field < fields; ++field, choice /= 7)
    encode(message, choice % 3 == 0 ? std::nullopt : std::optional{static_cast<std::uint16_t>(choice)});
  if (fields > 0) world.count("growth: messages with later fields");
  return message;
}

}  // namespace tw::simulation
