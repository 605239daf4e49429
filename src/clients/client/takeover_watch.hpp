#pragma once

#include <map>

#include "client/alarm.hpp"
#include "client/call.hpp"
#include "protocol/client_messages.hpp"

namespace tw::client {

class Tunnels;

/// Keeps a question open at each follower of a shard, which it answers when it takes over. So a client
/// follows a takeover without waiting for silence. All of a client's links to the shard share one.
class TakeoverWatch {
 public:
  /// `asked_at` is a boot time.
  using Listener = std::function<void(NodeId leader, const protocol::Leadership& status, Duration asked_at)>;

  TakeoverWatch(boost::asio::io_context& io, Tunnels& tunnels, ShardId shard, bool is_realtime)
      : tunnels_(tunnels), shard_(shard), is_realtime_(is_realtime), alarm_(io, [this] { review(); }) {}

  void listen(const void* owner, Listener listener) { listeners_[owner] = std::move(listener); }
  void forget(const void* owner) { listeners_.erase(owner); }

  /// Says where the copies are now. The `watched` nodes are those, and any that may get one.
  void follow(NodeId leader, const std::vector<NodeId>& watched, const std::vector<NodeId>& holders);
  /// The last that any link has found, or `none`.
  [[nodiscard]] NodeId leader() const { return leader_; }
  /// Whether that copy would tell of its own accord, which it cannot until it has been dialled.
  [[nodiscard]] bool covers(NodeId node) const;

 private:
  void review();
  void ask(NodeId node);

  Tunnels& tunnels_;
  ShardId shard_;
  bool is_realtime_;
  NodeId leader_ = none;
  std::vector<NodeId> watched_;
  std::vector<NodeId> holders_;
  std::map<NodeId, std::unique_ptr<Call>> questions_;
  std::map<const void*, Listener> listeners_;
  Alarm alarm_;
};

}  // namespace tw::client
