#include "metrics/counts.hpp"

namespace tw::metrics {
namespace {

template <class Operation>
void combine(Counts& left, const Counts& right, Operation operation) {
  const auto each = [&](auto& into, const auto& from) {
    std::ranges::transform(into, from, into.begin(), operation);
  };
  for (const BudgetCounts& from : right.budgets) {
    BudgetCounts& into = row(left.budgets, from.id);
    each(into.lags, from.lags);
    into.owed = operation(into.owed, from.owed);
    into.on_time = operation(into.on_time, from.on_time);
    into.lag_seconds = operation(into.lag_seconds, from.lag_seconds);
  }
  for (const ClassCounts& from : right.classes) {
    ClassCounts& into = row(left.classes, from.id);
    into.timeouts = operation(into.timeouts, from.timeouts);
    each(into.tardy, from.tardy);
    each(into.overruns, from.overruns);
  }
}

}  // namespace

void add(Counts& sum, const Counts& more) { combine(sum, more, std::plus{}); }

void keep_greater(Counts& kept, const Counts& other) { combine(kept, other, std::ranges::max); }

void subtract(Counts& later, const Counts& earlier) { combine(later, earlier, std::minus{}); }

std::optional<Duration> quantile(const BudgetCounts& counts, double share) {
  if (total(counts.lags) == 0) return std::nullopt;
  double rank = share * static_cast<double>(total(counts.lags));
  Duration lower{};
  for (std::size_t bucket = 0; bucket < protocol::lag_bounds.size(); ++bucket) {
    const auto inside = static_cast<double>(counts.lags.at(bucket));
    const Duration upper = protocol::lag_bounds.at(bucket);
    if (inside > 0 && rank <= inside)
      return lower + std::chrono::round<Duration>((upper - lower) * (rank / inside));
    rank -= inside;
    lower = upper;
  }
  return lower;
}

}  // namespace tw::metrics
