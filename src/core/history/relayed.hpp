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
