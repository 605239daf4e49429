#include "simulation/client.hpp"

#include "model/pools.hpp"
#include "simulation/rider.hpp"
#include "simulation/subscriber.hpp"
#include "simulation/vehicle.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;

Client::Client(World& world, ShardId shard, Duration period)
    : world_(world), shard_(shard), period_(period), hint_(world.shards()[shard].copies[0].node) {
  world.cluster.timeline.after(world.cluster.timeline.between(0ms, 150ms), [this] { tick(); });
}

void Client::rest(Duration duration) {
  if (connection_) world_.cluster.disconnect(*connection_);
  connection_.reset();
  ++calls_;
  rests_until_ = world_.now() + duration;
}

void Client::connect() {
  const std::vector<WorkerAddress> copies = world_.cluster.possible_holders(shard_);
  const NodeId node =
      hint_ != none ? std::exchange(hint_, none) : copies[world_.dice.below(copies.size())].node;
  heard_at_ = world_.now();
  connection_ = world_.cluster.connect(shard_, node, [this, call = calls_](const auto& reply) {
    if (call != calls_) return;
    heard_at_ = world_.now();
    const auto* elsewhere = reply ? std::get_if<protocol::NotLeader>(&*reply) : nullptr;
    if (reply && elsewhere == nullptr) return on_reply(*reply);
    if (elsewhere != nullptr) hint_ = elsewhere->leader;
    rest(hint_ == none ? 10ms : 0ms);
  });
  on_connected();
}

void Client::tick() {
  world_.cluster.timeline.after(period_, [this] { tick(); });
  if (!on_tick()) heard_at_ = world_.now();
  if (connected() && (world_.now() - heard_at_ > 250ms || misbehaves(100))) rest(0ms);
  if (!connected() && world_.now() >= rests_until_) connect();
}

std::vector<std::unique_ptr<Client>> make_clients(World& world) {
  std::vector<std::unique_ptr<Client>> clients;
  for (const ShardSpec& shard : world.shards()) {
    for (std::uint32_t port = 0; port < shard.federates.size(); ++port) {
      if (shard.types[shard.federates[port].type].kind != abi::Kind::ingress || shard.federates[port].seat)
        continue;
      if (world.scenario.fleet) {
        auto vehicle = std::make_unique<Vehicle>(world, shard.id, port, fmt::format("s{}", clients.size()));
        clients.push_back(std::make_unique<Dispatcher>(world, *vehicle));
        clients.push_back(std::move(vehicle));
        continue;
      }
      const bool shared = !shard.federates[port].ingress.client_tags && world.dice.one_in(3);
      for (int left = shared ? 2 : 1; left > 0; --left)
        clients.push_back(
            std::make_unique<Publisher>(world, shard.id, port, fmt::format("s{}", clients.size())));
    }
    const Pools pools{shard};
    for (const auto& [name, seats] : pools.by_name()) {
      const auto riders = static_cast<std::uint32_t>(seats.size() + 1);
      for (std::uint32_t rider = 0; rider < riders; ++rider)
        clients.push_back(std::make_unique<Rider>(world, shard.id, rider, riders));
    }
    for (const SubscriberSpec& durable : shard.subscribers)
      clients.push_back(std::make_unique<Subscriber>(world, shard.id, durable));
    if (shard.own_channels() > 0 && world.dice.one_in(2)) {
      const SubscriberSpec plain{.channel = world.dice.below(shard.own_channels())};
      clients.push_back(std::make_unique<Subscriber>(world, shard.id, plain));
    }
  }
  return clients;
}

}  // namespace tw::simulation
