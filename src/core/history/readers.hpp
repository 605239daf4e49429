#pragma once

// Links, durable subscribers and sinks read a shard's log from outside, and keep what they have not had from
// being trimmed. These records say how much that is, and what was dropped for those that allow a gap.

#include <vector>

#include "base/cursor.hpp"
#include "tagwarden/message_gap.hpp"

namespace tw::history {

using tw::Cursor;

struct ReaderId {
  enum class Kind : std::uint8_t { link, subscriber, sink };

  Kind kind = Kind::link;
  /// Among the outbound links, the subscribers' outputs (its first) or the federates. `none` stands for all
  /// the sinks that allow no gap.
  std::uint32_t position = 0;
  friend auto operator<=>(ReaderId, ReaderId) = default;
};

/// The reader never gets its messages from `from` through the entry `through`.
struct Cut {
  ReaderId reader;
  Cursor from;
  Index through = 0;
  MessageGap lost;
  Cursor end;       // Just after the last of them.
  Index entry = 0;  // Of this record. The reader is told once that is committed.
};

/// What the log keeps for one reader.
struct Debt {
  /// Bytes from that entry up to the next portion. It stops counting once the reader is past that entry.
  struct Portion {
    Index first = 0;
    std::uint64_t bytes = 0;
  };

  ReaderId reader;
  std::vector<Portion> portions;  // Oldest first.
};

struct Debts {
  Index counted = 0;      // They cover the entries up to this one.
  std::vector<Debt> all;  // By reader.
};

/// Whether the shard is paused for lack of room. It replaces the record before it.
struct Held {
  bool is_held = false;
};

}  // namespace tw::history
