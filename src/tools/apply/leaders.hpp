#pragma once

#include <functional>
#include <map>

#include "protocol/client_messages.hpp"

namespace tw::apply {

/// Doubled while nobody answers, so that a silent node costs little and a slow one is still heard.
inline constexpr Duration first_patience = std::chrono::milliseconds{250};

/// A running federation, on sockets or in the simulator.
class Leaders {
 public:
  using Requests = std::map<ShardId, protocol::Request>;
  using Replies = std::map<ShardId, protocol::Reply>;

  virtual ~Leaders() = default;
  /// One try for each shard. It has no reply if the copy that was tried does not lead, or is silent that
  /// long.
  virtual Replies ask(const Requests& requests, Duration patience) = 0;
  /// The same for one of a series of requests to one shard, which may share a connection.
  virtual Replies ask_next(ShardId shard, const protocol::Request& request, Duration patience) {
    return ask({{shard, request}}, patience);
  }
  virtual void sleep(Duration span) = 0;
  virtual Duration monotonic() = 0;

  /// Asks each shard again until its reply is accepted. Returns those replies.
  Replies insist(
      Requests requests, Duration patience,
      const std::function<bool(const protocol::Reply&)>& accepts = [](const protocol::Reply&) {
        return true;
      });
};

}  // namespace tw::apply
