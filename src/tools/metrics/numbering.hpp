#pragma once

#include <span>

#include "metrics/counts.hpp"
#include "model/legend.hpp"

namespace tw::metrics {

/// Which of a shard's logged totals is which count. It is part of the stored format. A row for each of the
/// shard's budgets comes first, then one for each of its classes, both by id, and then a total for each
/// federate.
class Numbering {
 public:
  // Within a budget's row. The sum of the lags is the bits of a double.
  static constexpr std::uint32_t owed = 0, on_time = 1, lag_seconds = 2, lags = 3, budget_row = 35;
  // Within a class's.
  static constexpr std::uint32_t timeouts = 0, overruns = 1, tardy = 8, class_row = 16;

  Numbering(const Legend& legend, const ShardSpec& shard);

  /// Where that row begins.
  [[nodiscard]] std::uint32_t budget_of(std::uint32_t federate) const { return rows_[federate].budget; }
  [[nodiscard]] std::uint32_t class_of(std::uint32_t federate) const {
    return rows_[federate].federate_class;
  }
  /// It holds the time before which the federate's work has been counted as missed.
  [[nodiscard]] std::uint32_t written_off(std::uint32_t federate) const { return rows_end_ + federate; }
  [[nodiscard]] std::uint32_t size() const { return written_off(rows_.size()); }

  [[nodiscard]] Counts read(std::span<const std::uint64_t> totals) const;

 private:
  struct Rows {
    std::uint32_t budget = 0;
    std::uint32_t federate_class = 0;
  };

  Counts zeros_;
  std::vector<Rows> rows_;  // By federate.
  std::uint32_t rows_end_ = 0;
};

}  // namespace tw::metrics
