#pragma once

// The one verdict on health. `status`, the page, the metrics and the alert rules all show this, and none of
// them judges anything itself.

#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "client/survey.hpp"
#include "model/shard_spec.hpp"

namespace tw::health {

/// Causes come before their effects.
enum class Kind : std::uint8_t {
  unreachable,
  silent_worker,
  halted,
  code,
  no_leader,
  quarantine,
  device,
  clock,
  log_ahead,
  port_ahead,
  stopped,
  no_room,
  commits,
  cut_off,
  overdue,
  budget_missed,
  uninformed,
  starved,
  damaged_log,
  copy_behind,
  window_cut,
  black_box,
};

std::string_view to_text(Kind kind);

struct Trouble {
  Kind kind = Kind::overdue;
  std::string text;
  std::string advice;
  std::string federate;  // One to ask `why` about, if there is one.
  std::set<NodeId> nodes;
  std::set<ShardId> shards;
  std::string subject;                           // What sets it apart from the others of its kind.
  std::map<ShardId, protocol::Overdue> overdue;  // What one of that kind is the sum of.
  bool of_fail_safe = false;                     // A device's fail-safe was called, and failed.
};

struct Verdict {
  std::vector<Trouble> troubles;                     // In the order of their kinds.
  std::vector<protocol::BudgetStanding> budgets;     // Summed over the shards, in the order of their ids.
  std::map<std::string, std::uint32_t> overdue;      // Federates, by class.
  std::vector<protocol::InformedStanding> informed;  // Summed over the shards, by class.

  [[nodiscard]] bool healthy() const { return troubles.empty(); }
  /// The shards that some trouble is about.
  [[nodiscard]] std::set<ShardId> troubled_shards() const;
};

/// As far as the copy on that node can tell.
inline bool lacks_leader(const protocol::ShardStatus& status, NodeId node) {
  return !status.serving && (status.leader == none || status.leader == node);
}

using FederateName = std::function<std::string(ShardId, std::uint32_t)>;

Verdict judge(const client::Survey& survey, const FederateName& federate_name);

/// One node's part of it, from its own copies alone. Those of a silent worker are not in `statuses`.
/// The federation is healthy when every node is up and finds no trouble.
Verdict judge_own(NodeId node, const std::vector<ShardSpec>& shards,
                  const std::map<ShardId, protocol::ShardStatus>& statuses);

nlohmann::ordered_json troubles_json(const Verdict& verdict, const client::Survey& survey);

}  // namespace tw::health
