#pragma once

#include <functional>
#include <set>
#include <string>

#include "base/latest.hpp"
#include "model/node_map.hpp"
#include "protocol/handshake.hpp"
#include "protocol/permit.hpp"
#include "trust/credentials.hpp"

namespace tw::net {

class Dialer;

/// What a node's connections need to know about the node. All its threads share one.
struct Station {
  std::uint64_t federation = 0;
  std::uint64_t plan = 0;
  std::uint32_t generation = 0;
  NodeId node = 0;
  Duration origin{};
  Latest<NodeMap> nodes;
  Arithmetic arithmetic;
  std::set<NodeId> computing_alike;  // The nodes that must, since they make the same steps as this one.
  std::function<Time()> now;         // By the wall clock.
  std::function<Duration()> correction = [] { return Duration{}; };
  std::function<void(const std::string&)> warn;
  /// A link was refused, since the peer's wall clock reads that now, give or take the bound.
  std::function<void(NodeId, Time wall, Duration bound, Duration correction)> met_far_clock =
      [](NodeId, Time, Duration, Duration) {};
  /// How far the node's time is ahead of the federation's. Nothing if it cannot tell.
  std::function<std::optional<Duration>()> lead_over_peers = [] { return Duration{}; };
  /// A node that `nodes` lacks has called or was named, so there may be a later list.
  std::function<void()> met_unknown_node = [] {};
  std::shared_ptr<trust::Credentials> credentials;  // These two are null on a node without certificates.
  std::shared_ptr<Dialer> dialer;
  protocol::Versions versions = protocol::offered_versions();

  /// Before any connection is made. From then on all are encrypted, and both ends prove who they are.
  void secure_with(std::shared_ptr<trust::Credentials> own);

  [[nodiscard]] protocol::Welcome welcome(std::uint32_t version) const {
    const Duration ahead = correction();
    return {version, federation, plan, node, origin, now() + ahead, generation, ahead};
  }
  [[nodiscard]] NodeSpec spec_of(NodeId any) const { return nodes.get()->cluster().nodes.at(any); }
  /// "node berth (10.0.0.2:7400)"
  [[nodiscard]] std::string describe(NodeId other) const;
};

/// Where a worker's traffic goes. Calls come on the worker's thread, never from inside a `send`.
class Receiver {
 public:
  virtual ~Receiver() = default;
  /// May throw DecodeError, which is reported with the peer's name.
  virtual void on_peer_frame(WorkerAddress from, ByteView frame) = 0;
  virtual void on_peer_connected(WorkerAddress peer) = 0;
  virtual void on_peer_lost(WorkerAddress peer) = 0;
  virtual void on_client_frame(std::uint64_t client, ShardId shard, ByteView frame,
                               const protocol::Permit& permit) = 0;
  virtual void on_client_closed(std::uint64_t client, ShardId shard) = 0;
};

/// Passes a frame on, and reports a malformed one.
void deliver(const Station& station, Receiver& receiver, WorkerAddress from, ByteView frame);

}  // namespace tw::net
