#pragma once

#include <map>
#include <vector>

#include "shard/leader_parts.hpp"

namespace tw::shard {

/// Sends committed outputs to clients. Each reads the log at its own pace, so a slow one costs no memory.
class Subscriptions {
 public:
  explicit Subscriptions(const LeaderParts& parts) : parts_(parts) {}

  void subscribe(ClientId client, const protocol::Subscribe& request);
  void acknowledge(ClientId client, history::Cursor cursor);
  void forget(ClientId client) { feeds_.erase(client); }

  /// Returns when to call it again.
  Duration poll(Duration now);
  /// Every client that keeps up has been sent everything through that entry.
  [[nodiscard]] bool sent(Index index) const;

 private:
  struct Feed {
    std::vector<bool> channels;
    std::uint32_t durable = none;
    history::Cursor cursor;
    bool seeking = false;  // It asked for the earliest there is, and has been sent nothing yet.
    Duration speak_at = Duration::min();
  };

  enum class Progress : std::uint8_t { waiting, more, lost };

  Progress collect(Feed& feed, std::vector<protocol::Message>& messages);
  [[nodiscard]] bool is_congested(ClientId client) const;

  LeaderParts parts_;
  std::map<ClientId, Feed> feeds_;
};

}  // namespace tw::shard
