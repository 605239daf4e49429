#include "client/tunnels.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_backoff = 10ms;
constexpr unsigned most_doublings = 4;
constexpr Duration between_tunnel_reviews = 4s;

}  // namespace

/// From half of it to all of it, so that a fleet does not call all at once.
Duration Tunnels::jittered(Duration wait) {
  return Duration{std::uniform_int_distribution{wait.count() / 2, wait.count()}(thread_.random)};
}

NodeTunnel& Tunnels::to(NodeId node) {
  auto& [tunnel, failures, seed, is_kept_ready] = nodes_[node];
  Address address = topology_.address_of(node);
  Duration wait{};
  if (tunnel) {
    const bool at_seed = tunnel->address() == seed;
    if (!tunnel->has_ended() && !tunnel->is_stuck() && (at_seed || tunnel->address() == address))
      return *tunnel;
    const bool worked = tunnel->was_set_up();
    if (seed && at_seed == worked) address = *seed;
    if (!worked) identify_seeds();
    failures = tunnel->has_ended() && !worked ? failures + 1 : 0;
    if (failures > 0) wait = jittered(first_backoff * (1U << std::min(failures - 1, most_doublings)));
  }
  tunnel = std::make_shared<NodeTunnel>(thread_, topology_, std::move(address), radio_, wait);
  return *tunnel;
}

void Tunnels::identify_seeds() {
  if (steady_now() < identify_at_) return;
  identify_at_ = instant_in(jittered(between_tunnel_reviews));
  for (const Address& seed : directory_.unlisted_seeds()) {
    const auto hang_up = [this, seed](const auto& /*cause*/) { seed_calls_[seed].reset(); };
    const auto answered = [this, seed](ByteView /*answer*/) {
      const std::unique_ptr<Connection> call = std::move(seed_calls_[seed]);
      if (call->welcome().node < topology_.nodes.size()) nodes_[call->welcome().node].seed = seed;
    };
    seed_calls_[seed] =
        std::make_unique<Connection>(thread_.io, seed, protocol::DirectoryPurpose{}, topology_.credentials,
                                     &topology_, Call::Handlers{answered, hang_up});
    seed_calls_[seed]->send(protocol::Question{protocol::FindPorts{}});
  }
}

void Tunnels::keep_ready(ShardId shard) {
  if (nodes_.empty()) alarm_.set(jittered(between_tunnel_reviews));
  for (const NodeId node : topology_.shards.at(shard).copies) nodes_[node].is_kept_ready = true;
}

void Tunnels::review() {
  for (const auto& [node, known] : nodes_) {
    if (known.is_kept_ready && (!known.tunnel || known.tunnel->has_ended())) to(node);
  }
  alarm_.set(jittered(between_tunnel_reviews));
}

}  // namespace tw::client
