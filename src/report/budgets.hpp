#pragma once

#include <nlohmann/json.hpp>

#include "report/run_record.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// The report's `budgets`: what each was owed, and how much of it came in time.
class BudgetFigures {
 public:
  /// Both outlive this.
  BudgetFigures(const Plan& plan, const audit::Graph& graph);
  ~BudgetFigures();

  /// Counts those of the tags that are later than any counted before.
  void count(const std::vector<Tally>& tallies, const RunRecord& run, Span tags);
  [[nodiscard]] nlohmann::ordered_json to_json() const;

 private:
  class Figures;

  const Plan& plan_;
  const audit::Graph& graph_;
  std::vector<Figures> figures_;
  Time uncounted_from_ = Time::min();
};

}  // namespace tw::report
