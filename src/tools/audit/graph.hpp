#pragma once

#include <vector>

#include "model/plan.hpp"

namespace tw::audit {

/// A connection, seen from its receiver.
struct Source {
  FederateId sender = 0;
  std::uint16_t output = 0;
  std::uint16_t port = 0;  // The receiver's.
  Delay delay;
  Channel channel = 0;  // In the sender's shard.
};

/// The whole federation's connections, put together again from its shards.
class Graph {
 public:
  /// `plan` outlives the graph.
  explicit Graph(const Plan& plan);

  [[nodiscard]] std::size_t size() const { return sources_.size(); }
  [[nodiscard]] const FederateSpec& federate(FederateId id) const {
    return shard(id).federates[plan_.placements[id].federate];
  }
  [[nodiscard]] const ShardSpec& shard(FederateId id) const {
    return plan_.shards[plan_.placements[id].shard];
  }
  [[nodiscard]] const abi::TypeInfo& type(FederateId id) const { return shard(id).types[federate(id).type]; }
  /// One for each of the federate's inputs.
  [[nodiscard]] const std::vector<Source>& sources(FederateId id) const { return sources_[id]; }

 private:
  const Plan& plan_;
  std::vector<std::vector<Source>> sources_;
};

/// Marks the `complete` federates and their ancestors.
std::vector<bool> need_the_whole_picture(const Graph& graph);

/// Marks the ports whose clients choose the tags, and their descendants.
std::vector<bool> may_wait_for_clients(const Graph& graph);

/// The sender's channel for each of an inbound link's imports.
const std::vector<Channel>& exports(const Plan& plan, ShardId from, ShardId to);

}  // namespace tw::audit
