#include "config/table_ending.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/range/irange.hpp>
#include <charconv>
#include <cmath>

namespace tw::config {
namespace {

/// What spreadsheets and their users call such a row.
bool is_label(std::string_view cell) {
  constexpr std::size_t longest = 24;
  if (cell.size() > longest) return false;
  static const std::set<std::string> labels{
      "total",  "totals",   "grand total", "subtotal",       "sum",          "totaal", "eindtotaal",
      "som",    "summe",    "gesamt",      "gesamtsumme",    "ergebnis",     "totale", "totalt",
      "somme",  "suma",     "summa",       "gesamtergebnis", "soma",         "razem",  "celkem",
      "toplam", "yhteensä", "Итого",       "Итог",           "合计",         "合計",   "总计",
      "汇总",   "集計",     "합계",        "total general",  "total général"};
  return labels.contains(
      boost::to_lower_copy(boost::trim_copy_if(std::string{cell}, boost::is_any_of(": "))));
}

/// As in "Total fleet", and not in "Sumitomo".
bool has_label(std::string_view cell) {
  std::vector<std::string> words;
  boost::split(words, cell, boost::is_any_of(" :(-_"));
  return is_label(cell) || std::ranges::any_of(words, is_label);
}

bool is_prose(std::string_view cell) { return cell.find_first_of(" :") != std::string_view::npos; }

struct Figure {
  double value = 0;
  double rounding = 0;  // How far the true value may be from the one that is shown.
};

class Sheet {
 public:
  explicit Sheet(const Table& table) : table_(table), columns_(0, table.columns().size()) {}

  [[nodiscard]] std::optional<std::uint32_t> find_totals() const {
    const std::uint32_t last = table_.size() - 1;
    if (holds_totals(last) || is_bare_sum(last)) return last;
    // Members follow a subtotal, so it must be plainer: the first label, and nothing but sums beside it.
    std::uint32_t row = 0;
    while (row < last && !any_cell(row, is_label)) ++row;
    if (row >= 2 && holds_totals(row) && has_only_sums(row)) return row;
    return std::nullopt;
  }

  /// The closing rows, from a gap on, if they are prose where the table has figures or more cells.
  [[nodiscard]] std::optional<std::uint32_t> find_note() const {
    std::uint32_t first_gap = 1;
    while (first_gap < table_.size() && !follows_gap(first_gap)) ++first_gap;
    std::vector<std::size_t> filled;
    std::vector<std::size_t> numeric;
    if (first_gap == table_.size()) return std::nullopt;
    for (const std::size_t column : columns_) {
      if (is_filled_above(first_gap, column)) filled.push_back(column);
      if (std::ranges::any_of(rows_above(first_gap),
                              [&](auto row) { return figure(row, column).has_value(); }))
        numeric.push_back(column);
    }
    std::optional<std::uint32_t> note;
    for (std::uint32_t row = table_.size() - 1; row >= first_gap; --row) {
      const auto is_empty = [&](std::size_t column) { return table_.cell(row, column).empty(); };
      const auto is_figure = [&](std::size_t column) { return figure(row, column).has_value(); };
      const bool lacks_a_cell =
          std::ranges::any_of(filled, is_empty) || std::ranges::any_of(numeric, is_empty);
      if (!lacks_a_cell || std::ranges::any_of(numeric, is_figure)) break;
      // Several names below a gap are a group that keeps its defaults.
      if (follows_gap(row) && (row + 1 == table_.size() || any_cell(row, is_prose))) note = row;
    }
    return note;
  }

 private:
  static boost::integer_range<std::uint32_t> rows_above(std::uint32_t row) { return {0, row}; }

  /// A customer may be called Total, so the label alone is not enough.
  [[nodiscard]] bool holds_totals(std::uint32_t row) const {
    const bool labelled = any_cell(row, is_label);
    if (!labelled && (row < 2 || !any_cell(row, has_label) || any_cell(row - 1, has_label))) return false;
    return std::ranges::any_of(columns_, [&](std::size_t column) {
      return (is_sum(row, column) && !counts_rows(row, column)) || (labelled && is_lacking(row, column));
    });
  }

  /// The third of 1, 2, 3 is the sum of the others.
  [[nodiscard]] bool counts_rows(std::uint32_t row, std::size_t column) const {
    return row == 2 && column == 0 && table_.cell(0, column) == "1" && table_.cell(1, column) == "2";
  }

  [[nodiscard]] bool has_only_sums(std::uint32_t row) const {
    return std::ranges::all_of(
        columns_, [&](std::size_t column) { return !figure(row, column) || is_sum(row, column); });
  }

  /// It has nothing but sums, and lacks the name that every other row has.
  [[nodiscard]] bool is_bare_sum(std::uint32_t row) const {
    const auto lacks_name = [&](std::size_t column) {
      return is_lacking(row, column) && (column == 0 || is_word(table_.cell(0, column)));
    };
    const auto fits = [&](std::size_t column) {
      return table_.cell(row, column).empty() || is_sum(row, column);
    };
    return row >= 2 && std::ranges::any_of(columns_, lacks_name) && std::ranges::all_of(columns_, fits);
  }

  [[nodiscard]] bool is_sum(std::uint32_t row, std::size_t column) const {
    const std::optional<Figure> shown = figure(row, column);
    if (!shown) return false;
    Figure sum{.rounding = shown->rounding};
    for (const std::uint32_t above : rows_above(row)) {
      const Figure part = figure(above, column).value_or(Figure{});
      sum = {sum.value + part.value, sum.rounding + part.rounding};
    }
    // Among small whole numbers, rounding would explain anything.
    return std::abs(sum.value - shown->value) < std::min(sum.rounding, std::abs(sum.value) / 20);
  }

  [[nodiscard]] std::optional<Figure> figure(std::uint32_t row, std::size_t column) const {
    std::string text;
    try {
      text = table_.plain_number(row, column);
    } catch (const Error&) {
      return std::nullopt;  // Whoever reads the column is told.
    }
    Figure read;
    const char* const end = std::from_chars(text.data(), text.data() + text.size(), read.value).ptr;
    if (end == text.data() || is_word(text)) return std::nullopt;
    const std::string_view digits{text.data(), end};
    const std::size_t point = std::min(digits.find('.'), digits.size() - 1);
    read.rounding = std::pow(0.1, digits.size() - 1 - point) / 2;
    return read;
  }

  [[nodiscard]] bool any_cell(std::uint32_t row, bool (*test)(std::string_view)) const {
    return std::ranges::any_of(columns_, [&](std::size_t column) { return test(table_.cell(row, column)); });
  }

  [[nodiscard]] bool is_filled_above(std::uint32_t row, std::size_t column) const {
    return std::ranges::none_of(rows_above(row),
                                [&](auto above) { return table_.cell(above, column).empty(); });
  }

  [[nodiscard]] bool is_lacking(std::uint32_t row, std::size_t column) const {
    return table_.cell(row, column).empty() && is_filled_above(row, column);
  }

  [[nodiscard]] bool follows_gap(std::uint32_t row) const {
    std::int64_t next_line = table_.location(row - 1).line + 1;
    for (const std::size_t column : columns_)
      next_line += std::ranges::count(table_.cell(row - 1, column), '\n');
    return table_.location(row).line > next_line;
  }

  const Table& table_;
  boost::integer_range<std::size_t> columns_;
};

}  // namespace

void refuse_totals_and_notes(const Table& table) {
  if (table.size() < 2) return;
  const Sheet sheet{table};
  if (const auto row = sheet.find_totals()) {
    throw LocatedError(table.location(*row),
                       "this row is the total of those above it; remove it, or give it another label");
  }
  if (const auto row = sheet.find_note()) {
    throw LocatedError(table.location(*row),
                       "this looks like a note below the table; remove it, or else the gap above it");
  }
}

}  // namespace tw::config
