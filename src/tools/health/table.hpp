#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/printable.hpp"
#include "tagwarden/time.hpp"

namespace tw::health {

using Cells = std::vector<std::string>;

/// Lines under a heading, in columns. If there are too many it keeps the heaviest, in their order.
class Table {
 public:
  explicit Table(Cells heading) : heading_(std::move(heading)) {}

  void add(Cells cells, Duration weight = {}) {
    for (std::string& cell : cells) cell = printable(cell);
    rows_.push_back({std::move(cells), weight, rows_.size()});
  }

  std::string text(std::size_t most) {
    if (rows_.empty()) return {};
    const std::size_t left_out = rows_.size() - std::min(most, rows_.size());
    std::ranges::stable_sort(rows_, std::greater{}, &Row::weight);
    rows_.resize(rows_.size() - left_out);
    std::ranges::sort(rows_, std::less{}, &Row::place);
    rows_.insert(rows_.begin(), {heading_});
    std::vector<std::size_t> widths(heading_.size());
    for (const Row& row : rows_) {
      for (std::size_t i = 0; i < widths.size(); ++i) widths[i] = std::max(widths[i], row.cells[i].size());
    }
    std::string text = "\n";
    for (const Row& row : rows_) {
      for (std::size_t i = 0; i + 1 < widths.size(); ++i)
        text += fmt::format("{:<{}}  ", row.cells[i], widths[i]);
      text += row.cells.back() + '\n';
    }
    if (left_out > 0) text += fmt::format("and {} more that are no worse; --all lists them\n", left_out);
    return text;
  }

 private:
  struct Row {
    Cells cells;
    Duration weight{};
    std::size_t place = 0;
  };

  Cells heading_;
  std::vector<Row> rows_;
};

}  // namespace tw::health
