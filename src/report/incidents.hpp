#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "report/episodes.hpp"

namespace tw::report {

/// The timeouts and tardy messages that have one root cause.
struct Incident {
  std::string cause;  // "down", "stalled" or "unreachable" for an outage; otherwise the commonest verdict.
  NodeId node = 0;
  Lateness lateness;
  std::uint64_t direct_timeouts = 0;  // Those at the node itself, or on inputs from it.
  std::set<Cell> cells;
};

/// Groups the lateness in the slices from `first_slice` on. The largest incident comes first.
std::vector<Incident> find_incidents(const Plan& plan, const std::vector<Tally>& tallies, Time first_slice);
void put_largest_first(std::vector<Incident>& incidents);

nlohmann::ordered_json to_json(const Plan& plan, const Incident& incident);
/// One line, from that JSON.
std::string describe_incident(const nlohmann::ordered_json& incident);

}  // namespace tw::report
