#include "simulation/allowances.hpp"

namespace tw::simulation {
namespace {

using random_federation::Dice;

constexpr std::uint64_t first_seed_with_allowances = 4'500'000;

Allowance draw_allowance(Dice& dice) {
  return {.bytes = dice.pick<std::uint64_t>({0, 0, 512, 4096}), .gaps = !dice.one_in(3)};
}

}  // namespace

void add_allowances(Scenario& scenario, std::uint64_t seed) {
  if (seed < first_seed_with_allowances || seed >= first_fleet_seed) return;
  Dice dice{seed};
  for (ShardSpec& shard : scenario.plan.shards) {
    for (FederateSpec& federate : shard.federates) {
      if (shard.types[federate.type].kind == abi::Kind::sink) federate.allowance = draw_allowance(dice);
    }
    if (shard.own_channels() == 0) continue;
    // The guest comes first, so that the others get new numbers when it goes.
    shard.subscribers.insert(shard.subscribers.begin(),
                             {fmt::format("guest{}", shard.id), dice.below(shard.own_channels())});
    shard.subscribers.push_back({fmt::format("archive{}", shard.id), dice.below(shard.own_channels())});
    for (SubscriberSpec& subscriber : shard.subscribers) subscriber.allowance = draw_allowance(dice);
  }
}

bool may_spend_allowance(const ShardSpec& shard) {
  const auto pauses = [](const auto& reader) { return !reader.allowance.gaps && reader.allowance.bytes > 0; };
  return std::ranges::any_of(shard.federates, pauses) || std::ranges::any_of(shard.subscribers, pauses);
}

void edit_guests(World& world, Plan& wanted) {
  for (ShardSpec& shard : wanted.shards) {
    if (shard.subscribers.empty() || !is_guest(shard.subscribers.front())) continue;
    Allowance& allowance = shard.subscribers.front().allowance;
    const bool may_pause = may_spend_allowance(shard);
    allowance = draw_allowance(world.dice);
    if (!may_pause && !allowance.gaps) allowance.bytes = 0;
    if (world.dice.one_in(2)) shard.subscribers.erase(shard.subscribers.begin());
    if (world.dice.one_in(2)) continue;
    for (Channel channel = 0; channel < shard.own_channels(); channel += 2)
      shard.subscribers.push_back(
          {fmt::format("absent{}", shard.id), channel, {.bytes = 1024, .gaps = true}});
  }
}

}  // namespace tw::simulation
