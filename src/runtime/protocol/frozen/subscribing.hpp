#pragma once

// What a subscriber and one shard say to each other.

#include <optional>
#include <string>
#include <vector>

#include "base/cursor.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/message_gap.hpp"

namespace tw::protocol {

using tw::Cursor;

enum class Start : std::uint8_t { now, earliest };

/// Stands for the oldest message that is kept, while a leader is still asking the other copies for it.
inline constexpr Cursor earliest_cursor{.index = 0};

/// Names a tenure of a seat.
struct Ticket {
  std::string pool;
  std::string holder;
  Tag since;
};

/// One for each connection. A durable subscriber gives its name and no channels.
struct Subscribe {
  std::vector<std::uint32_t> channels;
  std::string durable;
  std::optional<Cursor> cursor;  // From an earlier subscription to the same channels.
  Start start = Start::now;      // Used with neither a cursor nor a durable name.
  std::optional<Ticket> ticket;  // The channels are that seat's, and only that tenure's messages are wanted.
  bool packed = false;           // They come in the Commands frames of seat_frames.hpp.
};

/// A durable subscriber needs nothing before the cursor any more.
struct Acknowledge {
  Cursor cursor;
};

struct Subscribed {
  Cursor cursor;
};

struct Message {
  std::uint32_t channel = 0;
  Tag tag;
  Bytes payload;
  Cursor after;  // Resume here to get what follows this message.
};

/// Also sent empty a few times a second, so that silence means a lost leader.
struct Messages {
  std::vector<Message> messages;
  Cursor after;
  std::optional<Tag>
      at_stop;  // The shard has reached this stop, and has nothing more to send as things stand.
};

/// A durable subscriber's messages from `from` up to `after` were dropped. A later one with the same `from`
/// includes this one.
struct Skipped {
  Cursor from;
  Cursor after;
  MessageGap lost;
};

struct Acknowledged {
  Cursor cursor;
};

}  // namespace tw::protocol
