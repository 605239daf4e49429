#pragma once

#include "shard/retain/debts.hpp"
#include "shard/retain/room.hpp"

namespace tw::shard {

/// Drops the oldest messages of readers that allow a gap, once they are owed more than their allowance, or
/// together more than their share of the room. A Cut moves a reader's place as an acknowledgement would, so
/// every copy then trims by its usual rules.
class Cutter {
 public:
  Cutter(const LeaderParts& parts, Tables& tables, Debts& debts, const Room& room)
      : parts_(parts), tables_(tables), debts_(debts), room_(room) {}

  /// Reads a little of the log, and logs a Cut if one is due. Returns whether it did.
  bool cut();

 private:
  /// Null if none is owed too much.
  [[nodiscard]] const history::Debt* find_excess() const;
  void warn(history::ReaderId reader) const;
  /// Adds the reader's messages in that entry to the cut.
  void drop(const storage::Entry& entry, history::Cut& cut) const;

  LeaderParts parts_;
  Tables& tables_;
  Debts& debts_;
  const Room& room_;
  std::vector<bool> is_read_;  // By channel, for the subscriber that is being cut.
};

}  // namespace tw::shard
