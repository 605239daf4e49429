#pragma once

// The state of a whole federation, as its nodes tell it.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/levels.hpp"
#include "client/address.hpp"
#include "protocol/client_messages.hpp"

namespace tw::client {

/// The copy votes and counts toward commits.
inline bool is_sound(const protocol::ShardStatus& status) {
  return status.role == "leader" || status.role == "follower" || status.role == "candidate";
}

struct CopyState {
  NodeId node = 0;
  std::optional<protocol::ShardStatus> status;
  std::string failure;  // If there is no status.

  [[nodiscard]] bool sound() const { return status && is_sound(*status); }
};

struct ShardState {
  bool pinned = false;
  std::vector<CopyState> copies;  // Only the first may lead a pinned shard.
  bool realtime = false;
  std::uint32_t federates = 0;
  std::vector<ShardId> senders;
  std::vector<NodeId> planned{};  // The homes of the copies, the leader's first.
  std::vector<NodeId> spares{};   // The other nodes that may have one.

  /// Null if that node has none.
  [[nodiscard]] const CopyState* copy_on(NodeId node) const;
  /// The copy that serves in the latest term, or null.
  [[nodiscard]] const CopyState* leader() const;
  /// It has a leader, and all its copies keep up and know of no damage. It needs no code that a copy lacks.
  [[nodiscard]] bool copies_current() const;
};

struct NodeState {
  protocol::NodeEntry entry;
  std::optional<std::string> failure;  // Why it could not be reached.
  bool drained = false;
  std::uint64_t process = 0;
  Duration uptime{};
  bool is_gone =
      false;      // It is retired, and has no copy left. It stays only so that the others keep their numbers.
  Build build{};  // As in its NodeStatus.

  [[nodiscard]] std::string address() const { return Address{entry.host, entry.port}.text(); }
};

struct Survey {
  std::string name;
  std::uint64_t federation = 0;
  std::vector<NodeState> nodes;
  std::vector<ShardState> shards;

  /// The latest version of the settings that any leader knows of, and the led shards that lack it.
  [[nodiscard]] std::pair<std::uint64_t, std::vector<ShardId>> settings() const;
  /// The highest that any leader has logged. None if no shard is led.
  [[nodiscard]] std::optional<std::uint32_t> level() const;
  /// Some node could run at a higher level than some led shard has.
  [[nodiscard]] bool may_rise() const;
  /// Every node is up, and that holds for every shard. It says nothing of the work that they owe.
  [[nodiscard]] bool copies_current() const;
};

/// A node's status, or why it gave none.
using NodeAnswer = std::variant<protocol::NodeStatus, std::string>;

/// Replaces all that the survey says of those nodes and their copies.
void take_answers(Survey& survey, std::map<NodeId, NodeAnswer> answers);

/// Each node's clock, from all its copies' answers. None: it gave no answer.
std::vector<std::optional<protocol::ClockStatus>> clocks(const Survey& survey);

/// It is at its quota, or its disk is full.
bool lacks_room(const protocol::ShardStatus& status);

/// Why that copy does not count toward commits, or is not current.
std::optional<std::string> trouble_of(const Survey& survey, ShardId shard, const CopyState& copy);

/// Why the shard stands still whenever that node is away. This follows from the plan alone.
std::optional<std::string> certain_outage(const Survey& survey, ShardId shard, NodeId node);

/// Why the shard might not get over a restart of that node just now.
std::optional<std::string> passing_risk(const Survey& survey, ShardId shard, NodeId node);

/// For each node, why some shard of its would not commit while it restarts. None: it is safe.
std::vector<std::optional<std::string>> restart_risks(const Survey& survey);

}  // namespace tw::client
