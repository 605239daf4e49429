#include "simulation/scenario.hpp"

#include <fmt/format.h>

#include "base/text.hpp"
#include "plan/planner.hpp"
#include "random_federation/dice.hpp"
#include "random_federation/generator.hpp"
#include "shard/retain/room.hpp"
#include "simulation/allowances.hpp"
#include "simulation/fleet.hpp"
#include "storage/sim/sim_runner.hpp"
#include "tagwarden/describe.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;
using random_federation::Dice;

struct Params {
  std::uint32_t tariff = 0;
};

void add_tariffs(Federation& federation) {
  for (FederateDecl& federate : federation.federates) {
    federation.types[federate.type].params = schema_of<Params>();
    federate.params = to_bytes(Params{});
  }
}

void add_settings(Federation& federation, std::uint32_t nodes, Dice& dice) {
  const int slowdown = dice.pick({1, 2, 4, 4});
  const bool pins = dice.one_in(3);
  const bool own_copies = dice.one_in(5);
  const bool deadlines = dice.one_in(2);
  for (FederateId id = 0; id < federation.federates.size(); ++id) {
    FederateDecl& federate = federation.federates[id];
    abi::TypeInfo& type = federation.types[federate.type];
    for (TimerSpec& timer : federate.timers) timer = {timer.offset, timer.period * slowdown, dice.one_in(8)};
    federate.ingress.progress_every *= std::int64_t{2} * slowdown;
    if (pins && dice.one_in(2)) federate.pin = dice.below(nodes);
    if (own_copies && dice.one_in(2)) federate.copies = 1 + dice.below(3);
    if (deadlines) federate.deadline = 1s;
    if (type.kind == abi::Kind::ingress) type.outputs[0].schema = message_with(0);
    for (abi::PortInfo& input : type.inputs) input.schema = message_with(0);
    if (!type.outputs.empty() && dice.one_in(5))
      federation.subscribers.push_back({.name = fmt::format("reader{}", id), .from = id});
  }
  federation.retention.replay_window = dice.pick<Duration>({0ms, 0ms, 50ms, 300ms, 4s});
}

void cramp(Federation& federation, std::optional<std::uint64_t> quota, bool all_bulk) {
  if (quota) federation.retention.quota_bytes = *quota;
  // A copy keeps incidents only while a quarter of this is free.
  federation.retention.incident_quota_bytes = shard::Room::last_reserve;
  if (!all_bulk) return;
  for (FederateDecl& federate : federation.federates) federate.deadline = FederateDecl{}.deadline;
}

/// Their timers, and those upstream of them, wait for the shard that decides stops.
void mark_complete_where_possible(Federation federation, const Cluster& cluster, Plan& plan) {
  for (FederateId id = 0; id < federation.federates.size(); id += 2) {
    bool& complete = federation.federates[id].complete;
    complete = true;
    complete = plan::make_plan(federation, cluster).plan.has_value();
    const Placement place = plan.placements[id];
    plan.shards[place.shard].federates[place.federate].complete = complete;
  }
}

/// They keep their shards, so some share one with C++ federates, as in a cycle.
void pass_some_off_as_python(Scenario& scenario) {
  for (FederateId id = 0; id < scenario.federation.federates.size(); ++id) {
    abi::TypeInfo& type = scenario.federation.types[scenario.federation.federates[id].type];
    type.python = type.kind == abi::Kind::federate && id % 3 != 0;
    const Placement place = scenario.plan.placements[id];
    ShardSpec& shard = scenario.plan.shards[place.shard];
    shard.types[shard.federates[place.federate].type].python = type.python;
  }
}

}  // namespace

Schema message_with(std::uint32_t later_fields) {
  using enum Schema::Kind;
  Schema schema{"Text", {{record, 1 + later_fields}, {string, 0, "text"}}};
  for (std::uint32_t field = 0; field < later_fields; ++field)
    schema.nodes.insert(schema.nodes.end(), {{optional, 0, fmt::format("later{}", field)}, {u16}});
  return schema;
}

Scenario make_scenario(std::uint64_t seed) {
  Dice dice{seed * 0x9E3779B97F4A7C15};
  const bool has_spares = seed >= first_seed_with_spares;
  const bool five = seed % first_seed_with_spares >= first_five_copy_seed;
  const bool fleet = !has_spares && (five ? seed % 4 == 0 : seed >= first_fleet_seed);
  const bool cramped = !has_spares && (five    ? seed % 31 == 0
                                       : fleet ? seed % 8 == 0
                                               : seed >= first_cramped_seed);
  const bool all_bulk = cramped && !dice.one_in(3);
  auto [federation, catalog] = random_federation::generate(
      seed, {.most_federates = dice.pick({3U, 5U, 8U}), .timeouts = !dice.one_in(4) && !all_bulk});
  const std::uint32_t nodes = has_spares ? (five ? 6 : 4) + dice.below(5)
                              : five     ? dice.pick({5U, 5U, 6U})
                                         : dice.pick({1U, 2U, 3U, 3U, 3U, 3U, 3U, 4U, 4U, 5U});
  if (fleet) add_fleet(federation, dice);
  add_settings(federation, nodes, dice);
  if (fleet && !dice.one_in(4)) add_pool(federation, dice);
  add_tariffs(federation);
  random_federation::part_at_random(federation, seed);
  const bool bulky = dice.one_in(8) && !cramped;
  if (!bulky && dice.one_in(8)) federation.retention.quota_bytes = 48 * std::uint64_t{1024};

  const std::uint64_t room_bytes = cramped ? dice.pick({12U, 24U, 48U}) << 10U : 0;
  const std::uint64_t reserve =
      cramped ? dice.pick<std::uint64_t>({0, 0, shard::Room::reserve, shard::Room::last_reserve}) : 0;
  if (cramped)
    cramp(federation, reserve == 0 || dice.one_in(2) ? std::optional{room_bytes} : std::nullopt, all_bulk);

  std::vector<NodeSpec> named(nodes);
  for (NodeId node = 0; node < nodes; ++node) named[node].name = fmt::format("node{}", node);
  const auto is_pinned_last = [&](const FederateDecl& federate) { return federate.pin == nodes - 1; };
  if (seed % 5 == 2 && nodes >= 3 && std::ranges::none_of(federation.federates, is_pinned_last))
    named.back().leads = false;
  const Cluster cluster{.nodes = std::move(named),
                        .copies = five         ? 5
                                  : has_spares ? 3
                                               : dice.pick({1U, 2U, 3U, 3U, 3U, 3U})};
  plan::Outcome planned = plan::make_plan(federation, cluster);
  if (!planned.plan) {
    federation.apart.clear();  // Pins can contradict them.
    planned = plan::make_plan(federation, cluster);
  }
  mark_complete_where_possible(federation, cluster, planned.plan.value());
  if (fleet) vary_presence(*planned.plan, dice);
  Scenario scenario{
      .federation = std::move(federation),
      .catalog = std::move(catalog),
      .plan = std::move(planned.plan).value(),
      .snapshot_interval = dice.pick({10ms, 50ms, 200ms}),
      .log_options = dice.one_in(4)
                         ? storage::LogOptions{.min_segment_bytes = 4096, .max_segment_bytes = 16384}
                         : storage::small_log_options(),
      .fair_weather = {.delay = dice.pick({100us, 100us, 1000us}), .jitter = dice.pick({50us, 500us})},
      .bulky = bulky,
      .cramped = cramped,
      .fleet = fleet};
  if (reserve != 0) scenario.disk_capacity = reserve + 4 * room_bytes;
  if (cramped) scenario.fence_lead = dice.pick({200ms, 1000ms});
  if (seed % 4 == 3) pass_some_off_as_python(scenario);
  add_allowances(scenario, seed);
  return scenario;
}

std::string describe(const Scenario& scenario) {
  const Retention& retention = scenario.federation.retention;
  std::string text = random_federation::describe(scenario.federation);
  text += fmt::format("replay window {}, quota {}, snapshots every {}\n", to_text(retention.replay_window),
                      retention.quota_bytes, to_text(scenario.snapshot_interval));
  if (scenario.cramped)
    text += fmt::format("disks of {} bytes, fence lead {}\n", scenario.disk_capacity,
                        to_text(scenario.fence_lead));
  for (const ShardSpec& shard : scenario.plan.shards) {
    text += fmt::format("shard {} ({}{}) on nodes", shard.id, shard.realtime ? "realtime" : "bulk",
                        shard.pinned ? ", pinned" : "");
    for (const WorkerAddress copy : shard.copies) text += fmt::format(" {}", copy.node);
    text += ':';
    for (const FederateSpec& federate : shard.federates) text += ' ' + federate.name;
    text += '\n';
  }
  return text;
}

}  // namespace tw::simulation
