#pragma once

// What a shard stores for the MQTT bridge.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace tw::history {

/// A hash of a message that its device has made unlike its others.
using MessageId = std::array<std::uint64_t, 2>;

/// A port has saved a message with that id.
struct SavedId {
  std::uint32_t federate = 0;
  std::uint32_t pinned =
      0;  // So many of the sender's oldest ids there may come again, and are not forgotten.
  MessageId id{};
  std::uint64_t sender = 0;  // A hash of its bridge's session's name, or zero if that is not known.

  static constexpr std::size_t format_4_fields = 3;
};

/// How a device has numbered the messages that a port has saved from one of its topics.
struct Sequence {
  std::uint32_t federate = 0;
  std::uint64_t topic = 0;  // A hash of it and of its bridge's session's name, or `untracked_topics`.
  std::uint64_t last = 0;
  std::uint64_t jumps = 0;        // How often a number has not been one more than that before it.
  std::uint64_t jumped_from = 0;  // These two are of the latest jump.
  std::uint64_t jumped_to = 0;
};

/// Stands for the topics that a shard has no room for. Each of their messages counts as a jump.
inline constexpr std::uint64_t untracked_topics = 0;

/// A session in which a broker keeps messages for the bridge.
struct BrokerQueue {
  std::string name;
  std::vector<std::string> filters;  // All that it may have subscribed to, sorted.
  bool exists = false;
  bool is_marked = false;  // It has asked for the subscription that tells it from a new one.

  /// Takes in what another shard knows of it.
  void include(const BrokerQueue& told) {
    std::vector<std::string> both;
    std::ranges::set_union(filters, told.filters, std::back_inserter(both));
    filters = std::move(both);
    exists = exists || told.exists;
    is_marked = is_marked || told.is_marked;
  }

  friend bool operator==(const BrokerQueue&, const BrokerQueue&) = default;
};

}  // namespace tw::history
