#include "client/tunnels.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_backoff = 10ms;
constexpr unsigned most_doublings = 5;
/// After a client has found its own leaders, the rest of its fleet may still be shaking hands with them.
constexpr Duration time_for_leaders = 6s;
/// A shard that stays down must not keep the client from the others.
constexpr Duration longest_wait_for_leaders = 12s;
constexpr Duration between_seed_calls = 4s;
constexpr Duration between_looks_at_handshakes = 10ms;
/// A client of many nodes dials several at once.
constexpr std::size_t waiting_for_each_handshake = 10;

}  // namespace

Tunnels::Tunnels(IoThread& thread, DirectoryLink& directory, BadRadio radio)
    : thread_(thread),
      directory_(directory),
      radio_(std::move(radio)),
      longest_wait_(jittered(longest_wait_for_leaders)) {}

std::shared_ptr<NodeTunnel> Tunnels::Node::best() const {
  std::shared_ptr<NodeTunnel> other = earlier.lock();
  if (!other || other->has_ended() || other->is_stuck()) return tunnel;
  return tunnel->was_set_up() && !tunnel->has_ended() ? tunnel : other;
}

std::unique_ptr<Call> Tunnels::call(NodeId node, ShardId shard, Call::Handlers handlers, Carrier carrier,
                                    bool can_wait) {
  const protocol::ShardEntry& entry = topology_.shards.at(shard);
  const std::size_t copy = std::ranges::find(entry.copies, node) - entry.copies.begin();
  NodeTunnel& tunnel = to(node);
  std::unique_ptr<Call> call =
      tunnel.call(shard, std::move(handlers), carrier, {can_wait || !entry.realtime, copy});
  if (tunnel.awaits_dialling()) dial_alarm_.set({});
  return call;
}

void Tunnels::note_outage(ShardId shard) {
  if (topology_.shards.at(shard).realtime) others_wait_until_ = instant_in(jittered(time_for_leaders));
}

void Tunnels::dial_due() {
  std::vector<Node*> due;
  std::size_t under_way = 0;
  Instant next = Instant::max();
  for (auto& [id, node] : nodes_) {
    if (!node.tunnel) continue;
    if (node.tunnel->awaits_dialling() && node.failures == 0) node.tunnel->dial();
    under_way += node.tunnel->is_shaking_hands() ? 1 : 0;
    if (!node.tunnel->awaits_dialling()) continue;
    const Instant dial_at =
        node.tunnel->rank().first ? std::clamp(others_wait_until_, node.dial_at, node.dial_by) : node.dial_at;
    if (dial_at <= steady_now()) {
      due.push_back(&node);
    } else {
      next = std::min(next, dial_at);
    }
  }
  std::ranges::sort(due, {}, [](const Node* node) { return node->tunnel->rank(); });
  for (const Node* node : due) {
    if (under_way++ <= due.size() / waiting_for_each_handshake) {
      node->tunnel->dial();
    } else {
      next = std::min(next, instant_in(between_looks_at_handshakes));
    }
  }
  dial_alarm_.set_for(next);
}

NodeTunnel& Tunnels::to(NodeId node) {
  auto& [tunnel, earlier, failures, seed, dial_at, dial_by] = nodes_[node];
  if (std::shared_ptr<NodeTunnel> best = nodes_[node].best(); best != tunnel) {
    if (tunnel->awaits_dialling()) tunnel->dial();  // Its calls would otherwise never end.
    earlier.reset();
    tunnel = std::move(best);
  }
  Address address = topology_.address_of(node);
  dial_at = steady_now();
  if (tunnel) {
    const bool at_seed = tunnel->address() == seed;
    const bool is_stuck = tunnel->is_stuck() && !thread_.is_behind();
    if (!tunnel->has_ended() && !is_stuck && (at_seed || tunnel->address() == address)) return *tunnel;
    if (is_stuck && earlier.expired()) earlier = tunnel;
    // Its calls would otherwise never end.
    if (tunnel->awaits_dialling()) tunnel->dial();
    const bool worked = tunnel->was_set_up();
    if (seed && at_seed == worked) address = *seed;
    if (!worked) identify_seeds();
    failures = tunnel->has_ended() && !worked ? failures + 1 : 0;
    if (failures > 0) {
      // They are due together, or a follower's turn would as often come first.
      const Duration backoff = first_backoff * (1U << std::min(failures - 1, most_doublings));
      if (round_at_ <= dial_at || round_at_ > dial_at + backoff) round_at_ = instant_in(jittered(backoff));
      dial_at = round_at_;
    }
  }
  leaders_first_.on_dial(steady_now());
  tunnel = std::allocate_shared<NodeTunnel>(DenseAllocator<NodeTunnel>{}, thread_, topology_,
                                            std::move(address), radio_);
  dial_by = dial_at + longest_wait_;
  return *tunnel;
}

void Tunnels::identify_seeds() {
  if (steady_now() < identify_at_) return;
  identify_at_ = instant_in(jittered(between_seed_calls));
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

bool Tunnels::is_ready(NodeId node) const {
  const auto known = nodes_.find(node);
  const std::shared_ptr<NodeTunnel> tunnel = known == nodes_.end() ? nullptr : known->second.best();
  return tunnel != nullptr && tunnel->was_set_up() && !tunnel->has_ended();
}

std::shared_ptr<TakeoverWatch> Tunnels::watch(ShardId shard) {
  std::shared_ptr<TakeoverWatch> shared = watches_[shard].lock();
  if (!shared)
    watches_[shard] = shared =
        std::make_shared<TakeoverWatch>(thread_.io, *this, shard, topology_.shards.at(shard).realtime);
  return shared;
}

}  // namespace tw::client
