#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "client/leader_link.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::client {

using history::Cursor;

/// A message that an earlier generation has brought too.
struct Repeat {
  std::uint32_t source = 0;
  Tag tag;
  std::optional<Cursor> behind;  // The last message before it that is no repeat.
  Cursor after;
};

/// The subscription on one shard.
struct ShardFeed {
  std::uint32_t generation = 0;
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
  // A change sends again what a durable subscriber had not acknowledged, before this cursor.
  Cursor carried_until;
  std::deque<Repeat> repeats;  // Beyond `to_acknowledge`.
  std::optional<Cursor> last_news;
  bool acknowledges_repeats = false;
  bool acknowledging = false;
  std::optional<protocol::Skipped> skipped;  // The last that it was told of.

  [[nodiscard]] bool owes_acknowledgement() const {
    return !is_former &&
           (to_acknowledge > acknowledged || (acknowledges_repeats && received < carried_until));
  }
};

/// What a durable subscriber has had of one output. Unlike a cursor, a tag means the same after a change.
struct SourceMarks {
  Tag acknowledged_before;
  Tag repeats_before;  // Earlier generations have brought those.
  Tag received_before;
  std::uint32_t since = 0;  // What earlier generations brought has no bearing on these.
  ShardFeed* lane = nullptr;
};

/// The messages of one frame, which are decoded as they are read. With none, it is just a later cursor.
struct Arrival {
  ShardFeed* lane = nullptr;  // It may be a former one.
  Bytes messages;
  Cursor after;
  std::size_t read = 0;  // Of `messages`.
  MessageGap gap{};      // In place of messages.

  [[nodiscard]] std::size_t bytes() const { return sizeof(Arrival) + messages.size(); }
};

}  // namespace tw::client
