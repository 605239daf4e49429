#pragma once

// When shards changed their leaders or moved their copies, and why.

#include <nlohmann/json.hpp>

#include "model/plan.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// Each time within `span` that a shard's lead went to another node, a way back home included. The earliest
/// comes first, and each has `at_s`, `shard`, `from`, `to` and `cause`.
nlohmann::ordered_json list_takeovers(const Plan& plan, const std::vector<Tally>& tallies, Span span);
/// The same for copies that were given to another node.
nlohmann::ordered_json list_moves(const Plan& plan, const std::vector<Tally>& tallies, Span span);
/// One line, from an item of either list.
std::string describe_succession(const nlohmann::ordered_json& item);

}  // namespace tw::report
