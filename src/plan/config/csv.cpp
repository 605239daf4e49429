#include "config/csv.hpp"

#include <csv.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <memory>
#include <span>
#include <tuple>

#include "config/limits.hpp"
#include "config/problems.hpp"
#include "config/read_file.hpp"

namespace tw::config {
namespace {

/// What libcsv's callbacks fill in. They must not throw, so the row is judged after they return.
struct Row {
  std::vector<std::string> cells;
  bool ended = false;

  static void add_cell(void* text, std::size_t size, void* self) {
    auto& cells = static_cast<Row*>(self)->cells;
    if (cells.size() <= limits::columns) cells.emplace_back(std::string_view{static_cast<char*>(text), size});
  }
  static void end(int /*terminator*/, void* self) { static_cast<Row*>(self)->ended = true; }
};

/// Removes the first line from `text`, and returns it with its ending.
std::string_view take_line(std::string_view& text) {
  const auto* const end = std::ranges::find_if(text, [](char byte) { return byte == '\r' || byte == '\n'; });
  const auto length = static_cast<std::size_t>(end - text.begin());
  const std::string_view line = text.substr(0, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view mark = "\xEF\xBB\xBF";
  return text.starts_with(mark) ? text.substr(mark.size()) : text;
}

struct Sampled {
  std::uint32_t line = 0;
  std::size_t width = 0;
  std::size_t filled = 0;
  std::size_t wanted = 0;
};

std::vector<Sampled> sample_rows(std::string_view text, CsvLayout layout,
                                 const std::set<std::string>& wanted) {
  constexpr int lines = 40;
  std::string_view rest = text;
  for (int line = 0; line < lines; ++line) take_line(rest);
  std::vector<Sampled> rows;
  const auto note = [&](std::uint32_t line, const std::vector<std::string>& cells) {
    Sampled& row = rows.emplace_back(Sampled{line, cells.size()});
    for (const std::string& cell : cells) {
      row.filled += cell.empty() ? 0 : 1;
      row.wanted += wanted.count(boost::to_lower_copy(cell));
    }
  };
  try {
    read_csv(text.substr(0, text.size() - rest.size()), layout, 0, note);
  } catch (const LocatedError&) {
    return rows;  // The separator is wrong, or else the real reading will say so.
  }
  return rows;
}

/// Only rows that look like titles are passed over: they have less in them than the header, or a gap below.
std::size_t find_header(const std::vector<Sampled>& rows) {
  std::size_t header = 0;
  std::size_t fullest = 0;
  for (std::size_t row = 1; row < rows.size(); ++row) {
    fullest = std::max(fullest, rows[row - 1].filled);
    const bool gap = rows[row].line > rows[row - 1].line + 1;
    const bool names_more = rows[row].wanted > rows[header].wanted &&
                            (gap || rows[row].filled > fullest || rows[row].wanted == rows[row].filled);
    const bool looks_it = rows[header].wanted == 0 && fullest == 1 && rows[row].filled > 1 && gap;
    if (names_more || looks_it) header = row;
  }
  return header;
}

}  // namespace

CsvLayout find_layout(std::string_view text, const std::set<std::string>& wanted) {
  std::string_view separators = ",;\t";
  std::uint32_t first_line = 1;
  // Excel's note of the separator.
  std::string_view note = without_byte_order_mark(text);
  if (note.starts_with('"')) note.remove_prefix(1);
  if (note.size() > 4 && boost::iequals(note.substr(0, 4), "sep=")) {
    separators = note.substr(4, 1);
    first_line = 2;
  }
  CsvLayout best{separators.front(), first_line};
  std::tuple<std::size_t, bool, bool> best_fit;
  for (const char separator : separators) {
    const std::vector<Sampled> rows = sample_rows(text, {separator, first_line}, wanted);
    if (rows.empty()) continue;
    const auto table = std::span{rows}.subspan(find_header(rows));
    const Sampled& header = table.front();
    const std::tuple fit{header.wanted, header.width > 1, std::ranges::all_of(table, [&](const Sampled& row) {
                           return row.width == header.width;
                         })};
    if (fit <= best_fit) continue;
    best_fit = fit;
    best = {separator, header.line, header.width};
  }
  return best;
}

void read_csv(std::string_view text, CsvLayout layout, std::uint32_t file, const RowReader& on_row) {
  text = without_byte_order_mark(text);
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, layout.separator);
  const std::unique_ptr<csv_parser, void (*)(csv_parser*)> release{&parser, csv_free};

  Row row;
  std::uint32_t row_line = 1;
  for (std::uint32_t line = 1; !text.empty(); ++line) {
    const std::string_view bytes = take_line(text);
    if (line_not_in_utf8(bytes)) throw LocatedError({file, line}, not_utf8);
    if (line < layout.header_line) continue;
    if (row.cells.empty() && parser.entry_pos == 0) row_line = line;
    if (csv_parse(&parser, bytes.data(), bytes.size(), Row::add_cell, Row::end, &row) != bytes.size() ||
        (text.empty() && csv_fini(&parser, Row::add_cell, Row::end, &row) != 0)) {
      throw LocatedError(
          {file, row_line},
          "a double quote is out of place or never closed; a quote inside a quoted cell is written twice");
    }
    if (!row.ended) continue;
    if (!std::ranges::all_of(row.cells, &std::string::empty)) on_row(row_line, row.cells);
    row.cells.clear();
    row.ended = false;
  }
}

}  // namespace tw::config
