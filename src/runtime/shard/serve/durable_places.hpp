#pragma once

#include <vector>

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Moves each durable subscriber's place on to its next message. A client acknowledges only after a message,
/// so one whose output is quiet would otherwise keep every later entry in the log, and look far behind.
class DurablePlaces {
 public:
  DurablePlaces(const LeaderParts& parts, std::vector<history::Cursor>& places)
      : parts_(parts), places_(places) {
    start_over();
  }

  /// Call when the subscribers have changed.
  void start_over() { at_message_.assign(places_.size(), history::Cursor{0}); }
  /// Reads a little of the log. Returns whether to call it again at once.
  bool advance();

 private:
  /// The earliest entry that any place may get past.
  [[nodiscard]] Index first_unread() const;
  void pass(const storage::Entry& entry);

  LeaderParts parts_;
  std::vector<history::Cursor>& places_;
  std::vector<history::Cursor> at_message_;  // For each subscriber, where a message was last found waiting.
  std::vector<std::uint32_t> messages_;      // By channel, in the entry that is being passed.
};

}  // namespace tw::shard
