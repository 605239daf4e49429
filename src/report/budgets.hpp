#pragma once

#include <nlohmann/json.hpp>

#include "report/run_record.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// The report's `budgets`: what each was owed at the tags within `measured`, and how much of it came in time.
nlohmann::ordered_json budget_figures(const Plan& plan, const audit::Graph& graph,
                                      const std::vector<Tally>& tallies, const RunRecord& run, Span measured);

}  // namespace tw::report
