#include "metrics/numbering.hpp"

#include <bit>

namespace tw::metrics {

static_assert(Numbering::lags + BudgetCounts{}.lags.size() == Numbering::budget_row);
static_assert(Numbering::overruns + protocol::overrun_cause_count <= Numbering::tardy);
static_assert(Numbering::tardy + history::verdict_count <= Numbering::class_row);

Numbering::Numbering(const Legend& legend, const ShardSpec& shard) {
  for (const FederateSpec& federate : shard.federates) {
    row(zeros_.classes, legend.class_of(shard, federate));
    if (federate.budget != none) row(zeros_.budgets, federate.budget);
  }
  const auto place = [](auto& rows, std::uint32_t id) {
    return static_cast<std::uint32_t>(&row(rows, id) - rows.data());
  };
  const std::uint32_t first_class = zeros_.budgets.size() * budget_row;
  for (const FederateSpec& federate : shard.federates) {
    rows_.push_back({federate.budget == none ? none : place(zeros_.budgets, federate.budget) * budget_row,
                     first_class + place(zeros_.classes, legend.class_of(shard, federate)) * class_row});
  }
  rows_end_ = first_class + zeros_.classes.size() * class_row;
}

Counts Numbering::read(std::span<const std::uint64_t> totals) const {
  Counts counts = zeros_;
  const auto fill = [&](auto& array, std::uint32_t first) {
    std::ranges::copy(totals.subspan(first, array.size()), array.begin());
  };
  for (BudgetCounts& each : counts.budgets) {
    each.owed = totals[owed];
    each.on_time = totals[on_time];
    each.lag_seconds = std::bit_cast<double>(totals[lag_seconds]);
    fill(each.lags, lags);
    totals = totals.subspan(budget_row);
  }
  for (ClassCounts& each : counts.classes) {
    each.timeouts = totals[timeouts];
    fill(each.overruns, overruns);
    fill(each.tardy, tardy);
    totals = totals.subspan(class_row);
  }
  return counts;
}

}  // namespace tw::metrics
