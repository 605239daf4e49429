#pragma once

// A run may last for ever. So its older part is summed up now and then, and the details are let go.

#include "report/budgets.hpp"
#include "report/incidents.hpp"

namespace tw::report {

/// The first tags of a run are left out of its figures.
inline constexpr Duration warm_up = std::chrono::seconds{2};

/// What has been summed up, and is no longer in the tallies or the files of release times.
class Past {
 public:
  /// Both outlive this.
  Past(const Plan& plan, const audit::Graph& graph);

  /// Counts the work that was owed before `until`, the start of a slice, and deletes its release times.
  void close_budgets(const std::vector<Tally>& tallies, const RunRecord& run, Time until);
  /// Frees what `close_budgets` has used of that tally.
  void condense(Tally& tally, const RunRecord& run, Time until) const;

  /// Whether the tallies hold so many signs of trouble that they must go too. An incident that is still going
  /// on is then cut in two, so a run with few is spared this.
  [[nodiscard]] static bool has_too_much_trouble(const std::vector<Tally>& tallies);
  /// Moves the lateness and stalls before `until` into a tally for `close_incidents`.
  static Tally take_trouble(Tally& tally, const RunRecord& run, Time until);
  void close_incidents(const std::vector<Tally>& trouble);

  BudgetFigures budgets;
  Lateness lateness;
  std::vector<Incident> incidents;  // The largest, without their cells.

 private:
  const Plan& plan_;
  Duration longest_path_{};  // No timeout makes a tag blind that is later by more than this.
};

}  // namespace tw::report
