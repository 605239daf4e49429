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
  /// No footprint before this matters any more.
  [[nodiscard]] Time done_with() const {
    return longest_delay_ < uncounted_from_ ? uncounted_from_ - longest_delay_ : Time::min();
  }

 private:
  class Figures;

  const Plan& plan_;
  const audit::Graph& graph_;
  std::vector<Figures> figures_;
  Time uncounted_from_ = Time::min();
  Duration longest_delay_{};
};

}  // namespace tw::report
