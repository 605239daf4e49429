#pragma once

// The state of a whole federation, as its nodes tell it.

#include <optional>
#include <string>
#include <vector>

#include "client/address.hpp"
#include "protocol/client_messages.hpp"

namespace tw::client {

struct CopyState {
  NodeId node = 0;
  std::optional<protocol::ShardStatus> status;
  std::string failure;  // If there is no status.

  /// It votes and counts toward commits.
  [[nodiscard]] bool sound() const {
    return status && (status->role == "leader" || status->role == "follower" || status->role == "candidate");
  }
};

struct ShardState {
  bool pinned = false;
  std::vector<CopyState> copies;  // The planned leader first.

  /// The copy that serves in the latest term, or null.
  [[nodiscard]] const CopyState* leader() const;
  /// It has a leader, all its copies are current, it has nothing in quarantine, and no clock alarm.
  [[nodiscard]] bool healthy() const;
};

struct NodeState {
  protocol::NodeEntry entry;
  std::optional<std::string> failure;  // Why it could not be reached.

  [[nodiscard]] std::string address() const { return Address{entry.host, entry.port}.text(); }
};

struct Survey {
  std::string name;
  std::uint64_t federation = 0;
  std::vector<NodeState> nodes;
  std::vector<ShardState> shards;

  [[nodiscard]] bool healthy() const;
};

/// Each node's clock, from all its copies' answers. None: it gave no answer.
std::vector<std::optional<protocol::ClockStatus>> clocks(const Survey& survey);

/// For each node, why some shard of its would not commit while it restarts. None: it is safe.
std::vector<std::optional<std::string>> restart_risks(const Survey& survey);

}  // namespace tw::client
