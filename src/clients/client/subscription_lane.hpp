#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/leader_link.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::client {

using history::Cursor;

/// The subscription on one shard.
struct ShardFeed {
  ShardId shard = 0;
  std::vector<std::uint32_t> channels;
  boost::unordered_flat_map<std::uint32_t, const Source*> sources;  // By channel.
  std::unique_ptr<LeaderLink> link;                                 // For the hub's thread alone.
  std::optional<Cursor> received;                                   // Where a new connection resumes.
  std::optional<Instant> lost_at = steady_now();
  Instant given_up_at{};
  std::optional<Tag> at_stop;  // The leader's last word was that it has sent everything up to this stop.
  bool reads_ingress = false;  // Such a port saves messages after the stop too, until its node exits.
  bool begun = false;
  bool ended = false;
  bool is_former = false;  // A change has replaced it.
  bool paused = false;
  std::size_t queued_bytes = 0;
  std::optional<Cursor> to_acknowledge;
  std::optional<Cursor> acknowledged;
  bool acknowledging = false;
};

/// The messages of one frame, which are decoded as they are read. With none, it is just a later cursor.
struct Arrival {
  std::size_t lane = 0;
  Bytes messages;
  Cursor after;
  std::size_t read = 0;  // Of `messages`.

  [[nodiscard]] std::size_t bytes() const { return sizeof(Arrival) + messages.size(); }
};

}  // namespace tw::client
