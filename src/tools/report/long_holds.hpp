#pragma once

// Overruns that lasted, from the records that were made while they did.

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "audit/graph.hpp"
#include "history/notes.hpp"
#include "report/spans.hpp"

namespace tw::report {

/// A stretch of time in which some of one shard's federates were holding tags past their maxwait.
struct LongHold {
  Span time;
  history::Hold longest;
  std::uint64_t federates = 0;  // The most at once.
  bool going_on = true;         // No later record ends it.
};

/// One shard's.
struct LongHolds {
  std::vector<LongHold> stretches;
  std::map<std::uint32_t, history::Overrun> unended;  // By federate: those whose step has not come.

  void add(const history::Holding& holding, Time now);
};

nlohmann::ordered_json to_json(const audit::Graph& graph, const ShardSpec& shard, const LongHold& stretch);
/// One line, from that JSON.
std::string describe_long_hold(const nlohmann::ordered_json& stretch);

}  // namespace tw::report
