#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <set>

#include "shard/lead/leader.hpp"

namespace tw::shard {

/// Checks clients' requests against their permits. It answers those that any copy can, and passes the rest to
/// this copy's leader.
class ClientRouter {
 public:
  using GetStatus = std::function<protocol::ShardStatus(bool brief)>;
  /// Returns false if it knows of no leader.
  using PassOn = std::function<bool(ClientId, const protocol::Permit&)>;

  ClientRouter(const CopyContext& copy, GetStatus status, PassOn pass_on)
      : copy_(copy), status_(std::move(status)), pass_on_(std::move(pass_on)) {}

  /// `leader` is null unless this copy has one.
  void on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader);
  void on_closed(ClientId client, Leader* leader);

  [[nodiscard]] bool is_serving() const { return serving_; }
  /// How long its clients need to shake hands with a node that has come back, if they are not to do so all at
  /// once in a handover. They call such a node within 4 s, and a few handshakes are no trouble.
  [[nodiscard]] Duration time_to_redial() const {
    return std::min<Duration>(std::ssize(served_) * std::chrono::milliseconds{50}, std::chrono::seconds{5});
  }
  /// Tells the clients that await that.
  void start_serving();
  /// Sends the leader's clients elsewhere.
  void stop_serving();

 private:
  const CopyContext& copy_;
  GetStatus status_;
  PassOn pass_on_;
  bool serving_ = false;
  boost::unordered_flat_set<ClientId> served_;  // By the leader.
  std::set<ClientId> awaiting_;
};

}  // namespace tw::shard
