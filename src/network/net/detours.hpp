#pragma once

// Shards talk from leader to leader, and a lead moves only for its own shard's sake. So while the path
// between two workers is broken, their frames between shards go by way of a third node.

#include <map>

#include "net/peer_link.hpp"

namespace tw::net {

/// Stands between a worker's links and its receiver.
class Detours final : public Receiver {
 public:
  using Links = std::map<WorkerAddress, PeerLink>;
  using FlowOf = Flow (*)(ByteView head);

  Detours(const Station& station, Receiver& receiver, Links& links,
          std::function<PeerLink&(WorkerAddress)> link_to, FlowOf flow_of)
      : station_(station),
        receiver_(receiver),
        links_(links),
        link_to_(std::move(link_to)),
        flow_of_(flow_of) {}

  /// The frame is dropped if no third node is known to be of use.
  void send(WorkerAddress to, Flow flow, ByteView head, const SharedBytes& body);

  void on_peer_frame(WorkerAddress from, ByteView frame) override;
  void on_peer_connected(WorkerAddress peer) override;
  void on_peer_lost(WorkerAddress peer) override { receiver_.on_peer_lost(peer); }
  void on_client_frame(std::uint64_t client, ShardId shard, ByteView frame,
                       const protocol::Permit& permit) override {
    receiver_.on_client_frame(client, shard, frame, permit);
  }
  void on_client_closed(std::uint64_t client, ShardId shard) override {
    receiver_.on_client_closed(client, shard);
  }

 private:
  struct Way {
    std::optional<WorkerAddress> via;  // It stays while it works, since another would reorder frames.
    std::map<NodeId, Duration> shut_until;
  };

  PeerLink* choose(WorkerAddress to);
  void pass_on(WorkerAddress from, WorkerAddress to, ByteView frame);
  void refuse(WorkerAddress from, WorkerAddress to, Flow flow);

  const Station& station_;
  Receiver& receiver_;
  Links& links_;
  std::function<PeerLink&(WorkerAddress)> link_to_;
  FlowOf flow_of_;
  std::map<WorkerAddress, Way> ways_;
};

}  // namespace tw::net
