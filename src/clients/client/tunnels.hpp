#pragma once

#include "client/directory_link.hpp"
#include "client/leaders_first.hpp"
#include "client/node_tunnel.hpp"
#include "client/takeover_watch.hpp"

namespace tw::client {

/// A client's tunnels, one to each node that it has called or may have to. Use it on its thread.
///
/// A node that does not answer where the directory says is tried at the seed where it does, if there is one.
/// That is how a client works through forwarded ports.
///
/// After an outage a whole fleet is asking for every copy of its shards, and needs only the leaders. So nodes
/// that have refused a call are dialled in turn, the likeliest leader first. Those that are wanted only as
/// spares, as followers or for work with no deadline wait until the leaders have been found.
class Tunnels {
 public:
  Tunnels(IoThread& thread, DirectoryLink& directory, BadRadio radio);

  std::unique_ptr<Call> call(NodeId node, ShardId shard, Call::Handlers handlers,
                             Carrier carrier = Carrier::courier, bool can_wait = false);
  /// A link has long had no leader, and calls this until it has one.
  void note_outage(ShardId shard);
  /// Whether a call to that node would need no handshake.
  [[nodiscard]] bool is_ready(NodeId node) const;
  std::shared_ptr<TakeoverWatch> watch(ShardId shard);
  Duration wait_before_followers() { return leaders_first_.wait_before_followers(steady_now()); }
  /// The nodes, or their addresses, may have changed.
  void ask_for_nodes() { directory_.probe(); }

  /// Until then a subscription keeps the clock, so publishers need not.
  Instant clock_kept_until{};

 private:
  struct Node {
    std::shared_ptr<NodeTunnel> tunnel;
    std::weak_ptr<NodeTunnel>
        earlier;                  // It seemed stuck, but still has calls, and may yet get through first.
    unsigned failures = 0;        // In a row.
    std::optional<Address> seed;  // Where it has answered, other than where the directory says.
    Instant dial_at{};
    Instant dial_by{};  // Even if its calls can wait.

    /// One of the two, or null.
    [[nodiscard]] std::shared_ptr<NodeTunnel> best() const;
  };

  NodeTunnel& to(NodeId node);
  void dial_due();
  /// Asks the seeds that the directory does not list who they are.
  void identify_seeds();

  IoThread& thread_;
  DirectoryLink& directory_;
  const Topology& topology_ = directory_.topology();
  BadRadio radio_;
  std::map<NodeId, Node> nodes_;
  Alarm dial_alarm_{thread_.io, [this] { dial_due(); }};
  std::map<Address, std::unique_ptr<Connection>> seed_calls_;
  Instant identify_at_{};
  Instant round_at_{};  // When nodes that have refused are next dialled.
  Instant others_wait_until_{};
  Duration longest_wait_;  // The same for all nodes, or a follower's turn would as often come first.
  LeadersFirst leaders_first_;
  std::map<ShardId, std::weak_ptr<TakeoverWatch>> watches_;
};

}  // namespace tw::client
