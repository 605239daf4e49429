#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "audit/findings.hpp"
#include "report/past.hpp"

namespace tw::report {

/// The whole report, from one tally for each shard. With `findings`, a part of the run that they do not cover
/// counts as a violation.
nlohmann::ordered_json build(const Plan& plan, const audit::Graph& graph, const std::vector<Tally>& tallies,
                             const RunRecord& run, std::optional<audit::Findings> findings);
/// The same, where a part has been summed up already.
nlohmann::ordered_json build(const Plan& plan, const audit::Graph& graph, const std::vector<Tally>& tallies,
                             const RunRecord& run, std::optional<audit::Findings> findings, Past& past);

}  // namespace tw::report
