#pragma once

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {

class Crowd : public sim::Cluster {
 public:
  Crowd(const std::string& file, NodeId nodes, std::uint32_t copies = 3)
      : Crowd(sim::plan_text(file, catalog_of<Counter, Adder>(), nodes, copies)) {}
  explicit Crowd(Plan plan) : sim::Cluster(std::move(plan), catalog_of<Counter, Adder>()) {}

  /// Since `happenings.connections` was last cleared.
  [[nodiscard]] std::size_t peers_of(NodeId node) const {
    std::set<NodeId> peers;
    for (const auto& [one, other] : happenings.connections) {
      if (one.node == node) peers.insert(other.node);
      if (other.node == node) peers.insert(one.node);
    }
    return peers.size();
  }

  [[nodiscard]] std::size_t most_peers() const {
    std::size_t most = 0;
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) most = std::max(most, peers_of(node));
    return most;
  }

  [[nodiscard]] std::vector<NodeId> homes_of(ShardId shard) const {
    return nodes().homes_of(shard, plan().shards[shard].copies).homes;
  }

  [[nodiscard]] std::set<NodeId> coordinators() const {
    std::set<NodeId> all;
    for (const sim::Happenings::Entry& entry : happenings.unattended_stops) all.insert(entry.node);
    return all;
  }

  void let_copies_move() {
    options.vacate_after = 600ms;
    options.repair_after = 1200ms;
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) host(node).takes_copies = true;
  }

  std::vector<NodeId> holders_of(ShardId shard) {
    return std::get<protocol::ShardStatus>(ask(shard, protocol::GetStatus{}).value()).holders;
  }

  /// After the next start, no shard's timers tick until the decider has answered it.
  void stop_and_exit() {
    ASSERT_TRUE(stop_at({now() + 4s}, 30s));
    ASSERT_TRUE(conclude_stop());
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) kill(node);
    run_for(1s);
  }

  /// Of those that have a leader.
  std::size_t count_running_shards() {
    return std::ranges::count_if(plan().shards, [this](const ShardSpec& shard) {
      return leader_of(shard.id) &&
             !std::get<protocol::ShardStatus>(ask(shard.id, protocol::GetStatus{.brief = true}).value()).stop;
    });
  }
};

inline std::string counter_on_each(NodeId nodes) {
  return fmt::format(R"(
[federate.counter]
type = "Counter"
count = {}
timers.tick.period = "200ms"
pin = {{ start = 0, step = 1 }}
)",
                     nodes);
}

/// The roots, its own children, and its neighbours.
inline constexpr std::size_t few_peers = 16 + 8 + 4;

}  // namespace tw::recovery
