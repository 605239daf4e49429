#include "simulation/client.hpp"

#include "model/pools.hpp"
#include "simulation/rider.hpp"
#include "simulation/subscriber.hpp"
#include "simulation/vehicle.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;

Client::Client(World& world, ShardId shard, Duration period, bool has_radio)
    : world_(world), shard_(shard), period_(period), hint_(world.shards()[shard].copies[0].node) {
  if (has_radio) air_.emplace(world.cluster.timeline);
  world.cluster.timeline.after(world.cluster.timeline.between(0ms, 150ms), [this] { tick(); });
}

void Client::send_frame(Bytes frame) {
  radio_ ? radio_->send(frame) : world_.cluster.send_frame(connection_.value(), std::move(frame));
}

void Client::rest(Duration duration) {
  if (radio_) std::exchange(radio_, nullptr)->hang_up(world_.dice.pick({0ms, 3ms, 40ms}));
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
  const sim::FrameHandler handler = sim::decoding_for([this, call = calls_](const auto& reply) {
    if (call != calls_) return;
    heard_at_ = world_.now();
    const auto* elsewhere = reply ? std::get_if<protocol::NotLeader>(&*reply) : nullptr;
    if (reply && elsewhere == nullptr) return on_reply(*reply);
    if (elsewhere != nullptr) hint_ = elsewhere->leader;
    rest(hint_ == none ? 10ms : 0ms);
  });
  if (air_) {
    radio_ = sim::Radio::call(world_.cluster, *air_, shard_, node, handler);
  } else {
    connection_ = world_.cluster.connect_for_frames(shard_, node, handler);
  }
  on_connected();
}

void Client::vary_air() {
  if (world_.troubled && !world_.dice.one_in(12)) return;
  air_->weather = {.delay = 2ms, .jitter = 1ms, .loss = 0.01};
  air_->heal();
  if (misbehaves(3)) air_->weather = {2ms, 8ms, world_.dice.pick({0.1, 0.3}), 0.1, 0.1};
  if (misbehaves(10)) air_->cut(sim::Radio::vehicle, sim::Radio::node);
  if (misbehaves(10)) air_->cut(sim::Radio::node, sim::Radio::vehicle);
}

void Client::tick() {
  world_.cluster.timeline.after(period_, [this] { tick(); });
  if (air_) vary_air();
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
