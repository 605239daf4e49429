#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "report/absences.hpp"
#include "report/episodes.hpp"

namespace tw::report {

/// The timeouts and tardy messages that have one root cause.
struct Incident {
  /// "down", "stalled" or "unreachable" for an outage. Otherwise the commonest verdict, or "silent sender".
  std::string cause;
  NodeId node = 0;
  Lateness lateness;
  std::uint64_t direct_timeouts = 0;  // Those at the node itself, or on inputs from it.
  std::set<Cell> cells;
  std::set<NodeId> other_nodes;  // They were away too, so that some shard had no majority.
  std::vector<std::string> holders;
};

/// Groups the lateness in the slices from `first_slice` on. The largest incident comes first.
std::vector<Incident> find_incidents(const Plan& plan, const std::vector<Tally>& tallies, Time first_slice,
                                     const Absences& absences = {});
void put_largest_first(std::vector<Incident>& incidents);

nlohmann::ordered_json to_json(const Plan& plan, const Incident& incident);
/// One line, from that JSON.
std::string describe_incident(const nlohmann::ordered_json& incident);

/// Each copy that has moved to another node, the earliest first.
nlohmann::ordered_json list_moves(const Plan& plan, const std::vector<Tally>& tallies);
/// One line, from an element of that list.
std::string describe_move(const nlohmann::ordered_json& move);

/// Each time from `since` on that a shard's lead went to another node, in order.
nlohmann::ordered_json list_takeovers(const Plan& plan, const std::vector<Tally>& tallies, Time since);
std::string describe_takeover(const nlohmann::ordered_json& takeover);

}  // namespace tw::report
