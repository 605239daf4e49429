#pragma once

#include <future>

#include "client/hub.hpp"

namespace tw::client {

/// Blocking requests to whichever copy leads a shard. One may be sent twice, so it must change nothing.
class LeaderCall {
 public:
  LeaderCall(Hub& hub, ShardId shard) : hub_(hub), shard_(shard) {
    const auto connected = [this](const protocol::Leadership& /*status*/) {
      if (request_) link_->send(*request_);
    };
    const auto replied = [this](protocol::Reply& reply) {
      if (std::exchange(request_, std::nullopt)) reply_.set_value(std::move(reply));
    };
    hub.run([&] {
      link_ = std::make_unique<LeaderLink>(
          hub.io(), hub.topology(), shard,
          LeaderLink::Options{.patience = std::min(hub.options().timeout, longest_patience),
                              .pings = false,
                              .borrowed = hub.tunnels()},
          LeaderLink::Handlers{.connected = connected, .reply = replied});
    });
  }
  LeaderCall(const LeaderCall&) = delete;
  LeaderCall& operator=(const LeaderCall&) = delete;
  ~LeaderCall() {  // NOLINT(bugprone-exception-escape): only a child of `fork` could throw.
    hub_.run([this] { link_.reset(); });
  }

  [[nodiscard]] ShardId shard() const { return shard_; }

  /// If there is no reply in time, ask nothing more, since it may yet come.
  std::optional<protocol::Reply> ask(const protocol::Request& request, Duration patience) {
    std::future<protocol::Reply> reply = hub_.run([&] {
      link_->send(request_.emplace(request));
      return (reply_ = {}).get_future();
    });
    if (reply.wait_until(instant_in(patience)) != std::future_status::ready) return std::nullopt;
    return reply.get();
  }

 private:
  /// A timeout may be `forever`, and a link adds to its patience.
  static constexpr Duration longest_patience = std::chrono::hours{1};

  Hub& hub_;
  ShardId shard_;
  // For the hub's thread:
  std::unique_ptr<LeaderLink> link_;
  std::optional<protocol::Request> request_;
  std::promise<protocol::Reply> reply_;
};

}  // namespace tw::client
