// A simulation against three nodes of the shipped workers, logs and links, on random federations.

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/text.hpp"
#include "config/load.hpp"
#include "plan/planner.hpp"
#include "protocol/client_frames.hpp"
#include "random_federation/dice.hpp"
#include "random_federation/generator.hpp"
#include "sim/cluster.hpp"
#include "simulate/feeder.hpp"

namespace tw::simulate {
namespace {

using namespace std::chrono_literals;

constexpr Time run_end = 900ms;
constexpr std::uint32_t nodes = 3;

/// By the names of their channels.
using Streams = std::map<std::string, std::vector<std::pair<Tag, Bytes>>>;

bool is_port(const ShardSpec& shard, const FederateSpec& federate) {
  return shard.types[federate.type].kind == abi::Kind::ingress;
}

/// Sends a few messages to the port, and ends its stream if the client tags them.
void publish_some(sim::Cluster& cluster, const ShardSpec& shard, std::uint32_t port,
                  random_federation::Dice& dice) {
  const FederateSpec& spec = shard.federates[port];
  const auto client = cluster.connect(shard.id, cluster.leader_of(shard.id).value(), [](const auto&) {});
  cluster.request(client, protocol::OpenSession{spec.name, spec.id + 1});
  Tag tag;
  constexpr std::uint64_t count = 12;
  for (std::uint64_t number = 1; number <= count; ++number) {
    const Bytes value = to_bytes(std::uint64_t{dice.bits()});
    tag = dice.one_in(4) ? tag.next() : Tag{tag.time + dice.pick({1ms, 10ms, 50ms})};
    protocol::ItemView item{.federate = port, .payload = value};
    if (spec.ingress.client_tags) item.tag = tag;
    if (spec.ingress.client_tags && number == count) item.progress = Tag::never();
    protocol::Publish one{number, 1};
    protocol::put_item(one.items, item);
    cluster.request(client, one);
    cluster.run_for(dice.pick({0ms, 1ms, 3ms}));
  }
}

Streams on_a_cluster(const Plan& plan, const abi::Catalog& catalog, std::uint64_t seed) {
  sim::Cluster cluster{plan, catalog, seed};
  cluster.start_all();
  cluster.run_until(500ms);
  random_federation::Dice dice{seed};
  for (const ShardSpec& shard : plan.shards) {
    for (std::uint32_t port = 0; port < shard.federates.size(); ++port) {
      if (is_port(shard, shard.federates[port])) publish_some(cluster, shard, port, dice);
    }
  }
  EXPECT_TRUE(cluster.stop_at(Tag{run_end}, 60s));
  Streams streams;
  for (const ShardSpec& shard : plan.shards) {
    for (const storage::Entry& entry : cluster.history(shard.id)) {
      history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
        streams[shard.channel_name(emit.channel)].emplace_back(emit.tag, copy_of(emit.payload));
      });
    }
  }
  return streams;
}

/// The lines that give each port what it had on the cluster.
std::multimap<Tag, nlohmann::json> lines_for(const ShardSpec& shard, const Streams& real) {
  std::multimap<Tag, nlohmann::json> lines;
  for (const FederateSpec& port : shard.federates) {
    if (!is_port(shard, port)) continue;
    nlohmann::json* last = nullptr;
    for (const auto& [tag, payload] : real.at(port.name + ".out")) {
      last = &lines.emplace(tag, nlohmann::json::object())->second;
      (*last)["port"] = port.name;
      (*last)["value"] = from_bytes<std::uint64_t>(payload);
      (*last)[port.ingress.client_tags ? "tag" : "at"] =
          tw::to_text(port.ingress.client_tags ? tag : Tag{tag.time});
    }
    if (port.ingress.client_tags && last != nullptr) (*last)["end"] = true;
  }
  return lines;
}

Streams simulated(const Federation& federation, const abi::Catalog& catalog, const Plan& plan,
                  const Streams& real) {
  Simulation simulation{federation, catalog, plan, run_end};
  Streams streams;
  for (Channel channel = 0; channel < simulation.spec().own_channels(); ++channel) simulation.watch(channel);
  simulation.on_message = [&](const history::Emit& emit) {
    streams[simulation.spec().channel_name(emit.channel)].emplace_back(emit.tag, copy_of(emit.payload));
  };
  Names names{simulation.plan()};
  Feeder feeder{simulation, names};
  for (const auto& [tag, line] : lines_for(simulation.spec(), real)) {
    const Arrival arrival = read_arrival(line);
    EXPECT_TRUE(simulation.advance_to(feeder.time_of(arrival)));
    feeder.take(arrival);
  }
  EXPECT_TRUE(simulation.finish());
  return streams;
}

TEST(RandomFederations, GiveTheSameBytesAsOnACluster) {
  const char* const wanted = std::getenv("TAGWARDEN_SEEDS");
  const std::uint64_t seeds = wanted == nullptr ? 25 : std::stoull(wanted);
  std::size_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds && !HasFailure(); ++seed) {
    auto [federation, catalog] = random_federation::generate(seed, {.timeouts = false});
    random_federation::pin_at_random(federation, nodes, seed);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, random_federation::describe(federation)));
    const Plan plan = plan::make_plan(federation, config::local_cluster(nodes)).plan.value();
    const Streams real = on_a_cluster(plan, catalog, seed);
    EXPECT_EQ(simulated(federation, catalog, plan, real), real);
    for (const auto& [name, stream] : real) messages += stream.size();
  }
  EXPECT_GT(messages, 100 * seeds);
}

}  // namespace
}  // namespace tw::simulate
