#pragma once

#include <deque>
#include <map>
#include <string_view>

#include "history/relayed.hpp"

namespace tw::history {

/// Never zero.
std::uint64_t sender_of(std::string_view session);

/// The ids by which a shard's ports know a message that comes again. For each sender, a port keeps the
/// latest, and as many of the oldest as its last message has pinned. Those of other senders count only while
/// they are among the port's latest, since a device may count from 1 again.
class KnownIds {
 public:
  // For each port and sender.
  static constexpr std::uint32_t latest_kept = 256;
  static constexpr std::uint32_t most_kept = 65'536;
  /// There is room for these, and half as much again. Each checkpoint holds it all.
  static constexpr std::size_t most_ports = 8192;

  [[nodiscard]] bool is_repeat(const SavedId& message) const;
  void add(const SavedId& message);

  [[nodiscard]] std::uint32_t count_on(std::uint32_t federate, std::uint64_t sender = 0) const;
  /// To add these to an empty one makes it equal.
  [[nodiscard]] std::vector<SavedId> all() const;

 private:
  struct List {
    std::deque<MessageId> order;
    std::map<MessageId, std::uint64_t> numbers;  // Among all that the port has saved.
  };

  struct Port {
    /// The first sender takes over the ids that have none.
    [[nodiscard]] const List* list_of(std::uint64_t sender) const;

    std::map<std::uint64_t, List> lists;  // By sender. None is empty.
    std::uint64_t added = 0;
  };

  void forget(List& list, std::size_t from, std::size_t count);
  /// Of the sender that has been quiet for longest.
  void forget_one(Port& port);

  std::map<std::uint32_t, Port> ports_;
  std::size_t size_ = 0;
};

}  // namespace tw::history
